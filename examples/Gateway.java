import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.SetParams;

/**
 * Keeps the latest state of each vehicle although its reports arrive out of order and twice. With {@code bin/tessaline
 * demo} running, and any JDK from 17 on:
 *
 * <pre>java -cp 'tessaline-server/target/lib/*' examples/Gateway.java [HOST:PORT]</pre>
 *
 * In a release archive the class path is {@code lib/*}.
 */
public final class Gateway {
    private static final int VEHICLE_COUNT = 500;
    private static final int REPORTS_PER_VEHICLE = 5;
    private static final long REPORT_INTERVAL_MILLIS = 27_000;
    private static final long RETENTION_SECONDS = 86_400;
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final long RETRY_DELAY_MILLIS = 200;

    private record Report(String key, long eventTimeMillis, int speedKmh) {
        String toJson() {
            return "{\"time_ms\":" + eventTimeMillis + ",\"speed_kmh\":" + speedKmh + "}";
        }

        /** EVENTTIME turns a SET into a SETNEWER. */
        SetParams toOptions() {
            return new SetParams() {
                @Override
                public void addParams(CommandArguments arguments) {
                    super.addParams(arguments.add("EVENTTIME").add(eventTimeMillis));
                }
            }.ex(RETENTION_SECONDS);
        }
    }

    public static void main(String[] arguments) throws InterruptedException {
        List<Report> reports = createReports();
        List<Report> latestReports = reports.subList(reports.size() - VEHICLE_COUNT, reports.size());
        List<Report> deliveries = new ArrayList<>(reports);
        deliveries.addAll(reports);
        Collections.shuffle(deliveries);

        try (Jedis jedis = new Jedis(HostAndPort.from(arguments.length > 0 ? arguments[0] : "127.0.0.1:7379"))) {
            storeReports(jedis, deliveries);
            List<String> states = jedis.mget(latestReports.stream().map(Report::key).toArray(String[]::new));
            if (!states.equals(latestReports.stream().map(Report::toJson).toList())) {
                throw new IllegalStateException("a vehicle does not have its latest report");
            }
            System.out.printf("Stored %d shuffled and duplicated reports.%n", deliveries.size());
            System.out.printf("All %d vehicles have their latest state, such as %s%n", states.size(), states.get(0));
        }
    }

    /** Returns every vehicle's reports in the order of their event times. */
    private static List<Report> createReports() {
        Random random = new Random();
        long nowMillis = System.currentTimeMillis();
        List<Report> reports = new ArrayList<>();
        for (int age = REPORTS_PER_VEHICLE - 1; age >= 0; age--) {
            for (int vehicle = 0; vehicle < VEHICLE_COUNT; vehicle++) {
                reports.add(new Report("truck:" + vehicle, nowMillis - age * REPORT_INTERVAL_MILLIS, random.nextInt(120)));
            }
        }
        return reports;
    }

    /** SETNEWER is idempotent, so a report is sent again after any error, even UNCERTAIN. */
    private static void storeReports(Jedis jedis, List<Report> reports) throws InterruptedException {
        List<Report> failedReports = sendReports(jedis, reports);
        for (int attemptCount = 1; !failedReports.isEmpty(); attemptCount++) {
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new IllegalStateException(failedReports.size() + " reports failed; see `tessaline status`");
            }
            Thread.sleep(RETRY_DELAY_MILLIS);
            failedReports = sendReports(jedis, failedReports);
        }
    }

    /** Pipelines {@code reports} and returns those that got an error. */
    private static List<Report> sendReports(Jedis jedis, List<Report> reports) {
        List<Response<String>> replies = new ArrayList<>();
        try (Pipeline pipeline = jedis.pipelined()) {
            for (Report report : reports) {
                replies.add(pipeline.set(report.key(), report.toJson(), report.toOptions()));
            }
        }
        List<Report> failedReports = new ArrayList<>();
        for (int index = 0; index < reports.size(); index++) {
            try {
                replies.get(index).get();
            } catch (JedisDataException error) {
                failedReports.add(reports.get(index));
            }
        }
        return failedReports;
    }
}
