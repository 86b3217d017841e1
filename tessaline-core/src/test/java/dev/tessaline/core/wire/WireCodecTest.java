package dev.tessaline.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WireCodecTest {
    @Property(seed = "1", tries = 200)
    void valuesSurviveARoundTrip(@ForAll long number, @ForAll byte[] bytes) {
        WireWriter writer = new WireWriter(1);
        writer.writeVarLong(number);
        writer.writeBytes(bytes);
        writer.writeLong(number);
        writer.writeString("Straße");

        WireReader reader = new WireReader(writer.toByteArray());
        assertThat(reader.readVarLong()).isEqualTo(number);
        assertThat(reader.readBytes()).isEqualTo(bytes);
        assertThat(reader.readLong()).isEqualTo(number);
        assertThat(reader.readString()).isEqualTo("Straße");
        assertThat(reader.getRemainingBytes()).isZero();
    }

    @Test
    void rejectsLengthPrefixBeyondTheInput() {
        WireWriter writer = new WireWriter();
        writer.writeVarInt(Integer.MAX_VALUE);

        assertThatThrownBy(() -> new WireReader(writer.toByteArray()).readBytes())
                .isInstanceOf(WireFormatException.class);
        assertThatThrownBy(() -> new WireReader(writer.toByteArray()).readList(WireReader::readByte))
                .isInstanceOf(WireFormatException.class);
    }

    @Test
    void rejectsUnknownFormatVersion() {
        assertThatThrownBy(() -> new WireReader(new byte[] {2}).readFormatVersion("node/identity", 1))
                .hasMessage("node/identity has format version 2, but this release reads 1");
    }
}
