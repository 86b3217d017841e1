import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.args.ExpiryOption;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * Lists the vehicles of a depot that are online. Each has a hash that expires unless heartbeats extend it. With {@code
 * bin/tessaline demo} running, and any JDK from 17 on:
 *
 * <pre>java -cp 'tessaline-server/target/lib/*' examples/Presence.java [HOST:PORT]</pre>
 */
public final class Presence {
    /** The hash tag puts the depot into one slot, so a scan reads only that. */
    private static final String KEY_PREFIX = "presence:{depot7}:";

    private static final long TIME_TO_LIVE_MILLIS = 2000;
    private static final long HEARTBEAT_INTERVAL_MILLIS = 200;

    public static void main(String[] arguments) throws InterruptedException {
        try (Jedis jedis = new Jedis(HostAndPort.from(arguments.length > 0 ? arguments[0] : "127.0.0.1:7379"))) {
            sendHeartbeatsUntilListed(jedis, List.of("bus-1", "bus-2", "bus-3"));
            System.out.println("bus-2 stops sending.");
            sendHeartbeatsUntilListed(jedis, List.of("bus-1", "bus-3"));
        }
    }

    private static void sendHeartbeatsUntilListed(Jedis jedis, List<String> vehicles) throws InterruptedException {
        Set<String> onlineVehicles = Set.of();
        while (!onlineVehicles.equals(Set.copyOf(vehicles))) {
            Thread.sleep(HEARTBEAT_INTERVAL_MILLIS);
            try {
                vehicles.forEach(vehicle -> sendHeartbeat(jedis, vehicle, System.currentTimeMillis(), "driving"));
                onlineVehicles = listOnlineVehicles(jedis);
            } catch (JedisDataException error) {
                System.err.println("The next heartbeat replaces one that has failed: " + error.getMessage());
            }
        }
        System.out.println("Online: " + onlineVehicles);
    }

    /** The block is atomic, so no hash is left without an expiry. A late heartbeat changes neither field nor expiry. */
    private static void sendHeartbeat(Jedis jedis, String vehicle, long eventTimeMillis, String state) {
        String key = KEY_PREFIX + vehicle;
        try (Transaction block = jedis.multi()) {
            block.sendCommand(() -> "HSETNEWER".getBytes(UTF_8), key, Long.toString(eventTimeMillis), "state", state);
            block.pexpireAt(key, eventTimeMillis + TIME_TO_LIVE_MILLIS, ExpiryOption.NX);
            block.pexpireAt(key, eventTimeMillis + TIME_TO_LIVE_MILLIS, ExpiryOption.GT);
            block.exec();
        }
    }

    private static Set<String> listOnlineVehicles(Jedis jedis) {
        Set<String> vehicles = new TreeSet<>();
        String cursor = ScanParams.SCAN_POINTER_START;
        do {
            ScanResult<String> page = jedis.scan(cursor, new ScanParams().match(KEY_PREFIX + "*"));
            page.getResult().forEach(key -> vehicles.add(key.substring(KEY_PREFIX.length())));
            cursor = page.getCursor();
        } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
        return vehicles;
    }
}
