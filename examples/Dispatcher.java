import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.params.SetParams;

/**
 * Assigns each order to exactly one vehicle, although all vehicles ask for it at once. With {@code bin/tessaline demo}
 * running, and any JDK from 17 on:
 *
 * <pre>java -cp 'tessaline-server/target/lib/*' examples/Dispatcher.java [HOST:PORT]</pre>
 */
public final class Dispatcher {
    private static final int VEHICLE_COUNT = 8;
    private static final int ORDER_COUNT = 200;
    private static final long RETENTION_SECONDS = 3600;
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final long RETRY_DELAY_MILLIS = 200;

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        String orderPrefix = "order:" + System.currentTimeMillis() + ":";
        List<String> assignedOrders = new ArrayList<>();
        ExecutorService threads = Executors.newFixedThreadPool(VEHICLE_COUNT);
        try (RedisClient client =
                RedisClient.create(HostAndPort.from(arguments.length > 0 ? arguments[0] : "127.0.0.1:7379"))) {
            List<Callable<List<String>>> vehicles = new ArrayList<>();
            for (int index = 0; index < VEHICLE_COUNT; index++) {
                String vehicle = "vehicle:" + index;
                vehicles.add(() -> claimOrders(client, orderPrefix, vehicle));
            }
            for (Future<List<String>> orders : threads.invokeAll(vehicles)) {
                assignedOrders.addAll(orders.get());
            }
        } finally {
            threads.shutdown();
        }
        System.out.printf(
                "%d vehicles asked for %d orders each. They got %d assignments of %d different orders.%n",
                VEHICLE_COUNT, ORDER_COUNT, assignedOrders.size(), new HashSet<>(assignedOrders).size());
    }

    /** Returns the orders that {@code vehicle} has won. */
    private static List<String> claimOrders(RedisClient client, String orderPrefix, String vehicle)
            throws InterruptedException {
        List<String> orders = new ArrayList<>();
        for (int index = 0; index < ORDER_COUNT; index++) {
            if (tryClaimOrder(client, orderPrefix + index, vehicle)) {
                orders.add(orderPrefix + index);
            }
        }
        return orders;
    }

    /** After an error the claim may have been stored. GET makes it safe to repeat: the reply then names this vehicle. */
    private static boolean tryClaimOrder(RedisClient client, String order, String vehicle) throws InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                String owner = client.setGet(order, vehicle, new SetParams().nx().ex(RETENTION_SECONDS));
                return owner == null || owner.equals(vehicle);
            } catch (JedisException error) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw error;
                }
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
        }
    }
}
