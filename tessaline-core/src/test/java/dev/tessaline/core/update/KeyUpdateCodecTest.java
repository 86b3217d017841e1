package dev.tessaline.core.update;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.command.ChangeExpiry;
import dev.tessaline.core.replication.command.SetFields;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class KeyUpdateCodecTest {
    /** Every update of the product, found in the class files, so that a new one fails until it has a format. */
    static final List<Class<?>> UPDATE_TYPES = new ClassFileImporter()
                    .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                    .importPackages(
                            "dev.tessaline.core.replication", "dev.tessaline.core.backup", "dev.tessaline.core.update")
                    .stream()
                    .filter(type -> type.isAssignableTo(KeyUpdate.class)
                            && !type.getModifiers().contains(JavaModifier.ABSTRACT)
                            && !type.getName().contains("Test")
                            // It is never forwarded.
                            && !type.getSimpleName().equals("ReadRecord"))
                    .sorted(Comparator.comparing(JavaClass::getName))
                    .<Class<?>>map(JavaClass::reflect)
                    .toList();

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @FieldSource("UPDATE_TYPES")
    void updateSurvivesARoundTrip(Class<?> type) throws ReflectiveOperationException {
        for (int round = 0; round < 10; round++) {
            var update = (KeyUpdate) createValue(type);
            var reader = new WireReader(encodeUpdate(update));

            assertThat(KeyUpdateCodec.INSTANCE.read(reader))
                    .isInstanceOf(type)
                    .usingRecursiveComparison()
                    // The update of a repeated task and an undated import are never forwarded.
                    .ignoringFields("selection.repeated", "undated")
                    .isEqualTo(update);
            assertThat(reader.getRemainingBytes()).isZero();
        }
    }

    @ParameterizedTest
    @FieldSource("UPDATE_TYPES")
    void truncatedUpdateIsRejected(Class<?> type) throws ReflectiveOperationException {
        byte[] bytes = encodeUpdate((KeyUpdate) createValue(type));
        for (int length = 0; length < bytes.length; length++) {
            var reader = new WireReader(bytes, 0, length);
            assertThatThrownBy(() -> KeyUpdateCodec.INSTANCE.read(reader)).isInstanceOf(WireFormatException.class);
        }
    }

    @ParameterizedTest
    @FieldSource("UPDATE_TYPES")
    void corruptedUpdateIsRejectedOrValid(Class<?> type) throws ReflectiveOperationException {
        for (int round = 0; round < 200; round++) {
            byte[] bytes = encodeUpdate((KeyUpdate) createValue(type));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            KeyUpdate update;
            try {
                update = KeyUpdateCodec.INSTANCE.read(new WireReader(bytes));
            } catch (WireFormatException _) {
                continue;
            }
            assertThat(KeyUpdateCodec.INSTANCE.canWrite(update)).isTrue();
        }
    }

    @Test
    void updateWithoutAFormatIsRefused() {
        KeyUpdate update = (_, _) -> UpdateResult.ofNoChange(0);

        assertThat(KeyUpdateCodec.INSTANCE.canWrite(update)).isFalse();
        assertThatThrownBy(() -> encodeUpdate(update)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void nestedTransactionIsRejected() {
        byte[] bytes = encodeUpdate(new Transaction(null, List.of(new Transaction(null, List.of()))));

        assertThatThrownBy(() -> KeyUpdateCodec.INSTANCE.read(new WireReader(bytes)))
                .isInstanceOf(WireFormatException.class);
    }

    @Test
    void resultSurvivesARoundTripWithoutItsState() {
        for (UpdateResult result : List.of(
                UpdateResult.ofChange(KeyState.of(null), -7),
                UpdateResult.ofNoChange(1).withValue(new byte[0]),
                UpdateResult.ofNoChange(Long.MAX_VALUE).withValue(createBytes()),
                UpdateResult.ofError("hash value is not a float"),
                UpdateResult.WRONG_TYPE)) {
            var writer = new WireWriter();
            KeyUpdateCodec.INSTANCE.writeResult(writer, result);

            UpdateResult decoded = KeyUpdateCodec.INSTANCE.readResult(new WireReader(writer.toByteArray()));

            assertThat(decoded.newState()).isNull();
            assertThat(decoded.number()).isEqualTo(result.number());
            assertThat(decoded.value()).isEqualTo(result.value());
            assertThat(describeError(decoded)).isEqualTo(describeError(result));
        }
    }

    private static String describeError(UpdateResult result) {
        return result.error() == null
                ? ""
                : result.error().getKind() + " " + result.error().getMessage();
    }

    private static byte[] encodeUpdate(KeyUpdate update) {
        var writer = new WireWriter();
        KeyUpdateCodec.INSTANCE.write(writer, update);
        return writer.toByteArray();
    }

    /** Creates a random value through the constructor with the most parameters. */
    private Object createValue(Type genericType) throws ReflectiveOperationException {
        if (genericType instanceof ParameterizedType listType) {
            Type elementType = listType.getActualTypeArguments()[0];
            return List.of(createValue(elementType), createValue(elementType));
        }
        Class<?> type = (Class<?>) genericType;
        if (type == long.class) {
            return random.nextLong(1L << random.nextInt(Version.EVENT_TIME_BITS));
        } else if (type == int.class) {
            return random.nextInt(1000);
        } else if (type == boolean.class) {
            return random.nextBoolean();
        } else if (type == byte[].class) {
            return createBytes();
        } else if (type == Key.class) {
            return Key.of(createBytes());
        } else if (type == VersionedValue.class) {
            return new EventTimeWrite(random.nextInt(1000), createBytes(), Expiry.ofUnixTime(5)).toRecord(0);
        } else if (type == KeyUpdate.class) {
            return createValue(random.nextBoolean() ? SetFields.class : ChangeExpiry.class);
        } else if (type.isEnum()) {
            return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
        }
        Constructor<?> constructor = Collections.max(
                List.of(type.getDeclaredConstructors()), Comparator.comparingInt(Constructor::getParameterCount));
        List<Object> arguments = new ArrayList<>();
        for (var parameter : constructor.getParameters()) {
            boolean omitted = parameter.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean();
            arguments.add(omitted ? null : createValue(parameter.getParameterizedType()));
        }
        constructor.setAccessible(true);
        return constructor.newInstance(arguments.toArray());
    }

    private byte[] createBytes() {
        var bytes = new byte[random.nextInt(20)];
        random.nextBytes(bytes);
        return bytes;
    }
}
