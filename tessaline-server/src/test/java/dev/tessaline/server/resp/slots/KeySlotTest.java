package dev.tessaline.server.resp.slots;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.util.JedisClusterCRC16;

class KeySlotTest {
    @Test
    void slotsOfBinaryKeysEqualThoseOfJedis() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] buffer = new byte[40];
        for (int trial = 0; trial < 50_000; trial++) {
            random.nextBytes(buffer);
            for (int braceCount = random.nextInt(4); braceCount > 0; braceCount--) {
                buffer[random.nextInt(buffer.length)] = (byte) (random.nextBoolean() ? '{' : '}');
            }
            int length = random.nextInt(buffer.length + 1);

            assertThat(KeyTokens.getSlot(KeyTokens.computeToken(buffer, length)))
                    .isEqualTo(JedisClusterCRC16.getSlot(Arrays.copyOf(buffer, length)));
        }
    }
}
