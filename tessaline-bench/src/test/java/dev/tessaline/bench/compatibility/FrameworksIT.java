package dev.tessaline.bench.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.LockProvider;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.provider.redis.spring.RedisLockProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.dao.DataAccessException;
import org.springframework.data.redis.cache.RedisCacheManager;
import org.springframework.data.redis.connection.RedisClusterConfiguration;
import org.springframework.data.redis.connection.RedisConnectionFactory;
import org.springframework.data.redis.connection.RedisStandaloneConfiguration;
import org.springframework.data.redis.connection.jedis.JedisConnectionFactory;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.BoundHashOperations;
import org.springframework.data.redis.core.RedisTemplate;
import org.springframework.data.redis.core.ScanOptions;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.data.redis.core.ValueOperations;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.data.redis.RedisSessionRepository;

/** Spring Data Redis, Spring's cache, Spring Session and ShedLock, with their default settings, on three nodes. */
@Tag("slow")
@ParameterizedClass
@EnumSource(FrameworksIT.Driver.class)
class FrameworksIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration HOUR = Duration.ofHours(1);
    private static final int CONTENDER_COUNT = 8;

    private static LocalCluster cluster;

    @Parameter
    Driver driver;

    private final AnnotationConfigApplicationContext context = new AnnotationConfigApplicationContext();
    private RedisConnectionFactory connections;
    private StringRedisTemplate template;

    enum Driver {
        LETTUCE,
        LETTUCE_CLUSTER,
        JEDIS;

        RedisConnectionFactory createConnectionFactory(NodeAddress address) {
            var standalone = new RedisStandaloneConfiguration(address.host(), address.port());
            return switch (this) {
                case LETTUCE -> new LettuceConnectionFactory(standalone);
                case LETTUCE_CLUSTER ->
                    new LettuceConnectionFactory(new RedisClusterConfiguration(List.of(address.toString())));
                case JEDIS -> new JedisConnectionFactory(standalone);
            };
        }
    }

    @EnableCaching
    static class CachingConfiguration {}

    static class RouteService {
        private final AtomicInteger computationCount = new AtomicInteger();

        @Cacheable(cacheNames = "routes", key = "#p0")
        public int computeRoute(String destination) {
            return computationCount.incrementAndGet();
        }

        @CacheEvict(cacheNames = "routes", allEntries = true)
        public void evictRoutes() {}
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @BeforeEach
    void startContext() {
        connections = driver.createConnectionFactory(cluster.getNode(0).getAddress());
        context.registerBean(RedisConnectionFactory.class, () -> connections);
        context.registerBean(CacheManager.class, () -> RedisCacheManager.create(connections));
        context.register(CachingConfiguration.class, RouteService.class);
        context.refresh();
        template = new StringRedisTemplate(connections);
    }

    @AfterEach
    void closeContext() {
        context.close();
    }

    @Test
    void hashOperationsWork() {
        BoundHashOperations<String, String, String> vehicle = template.boundHashOps(createKey("vehicle"));

        vehicle.put("speed", "50");
        vehicle.putAll(Map.of("fuel", "1.5", "driver", "Ana"));

        assertThat(vehicle.putIfAbsent("driver", "Bo")).isFalse();
        assertThat(vehicle.putIfAbsent("depot", "7")).isTrue();
        assertThat(vehicle.increment("speed", 2)).isEqualTo(52);
        assertThat(vehicle.increment("fuel", 0.25)).isEqualTo(1.75);
        assertThat(vehicle.delete("depot", "absent")).isEqualTo(1);
        assertThat(vehicle.get("driver")).isEqualTo("Ana");
        assertThat(vehicle.multiGet(List.of("speed", "depot"))).containsExactly("52", null);
        assertThat(vehicle.hasKey("depot")).isFalse();
        assertThat(vehicle.size()).isEqualTo(3);
        assertThat(vehicle.lengthOfValue("driver")).isEqualTo(3);
        assertThat(vehicle.keys()).containsExactlyInAnyOrder("speed", "fuel", "driver");
        assertThat(vehicle.values()).containsExactlyInAnyOrder("52", "1.75", "Ana");
        assertThat(vehicle.entries()).isEqualTo(Map.of("speed", "52", "fuel", "1.75", "driver", "Ana"));
        assertThat(vehicle.randomEntries(3)).isEqualTo(vehicle.entries());
        assertThat(vehicle.getType().code()).isEqualTo("hash");
        try (var cursor = vehicle.scan(ScanOptions.scanOptions().match("s*").build())) {
            assertThat(cursor.stream().map(Map.Entry::getValue)).containsExactly("52");
        }
    }

    @Test
    void expiryOperationsWork() throws Exception {
        String key = createKey("expiring");
        ValueOperations<String, String> values = template.opsForValue();
        assertThat(template.expire(key, HOUR)).isFalse();

        values.set(key, "1", HOUR);
        assertThat(template.getExpire(key)).isBetween(3500L, 3600L);
        assertThat(template.persist(key)).isTrue();
        assertThat(template.getExpire(key)).isEqualTo(-1);
        assertThat(template.expireAt(key, Instant.now().plus(2, ChronoUnit.HOURS)))
                .isTrue();
        assertThat(values.increment(key)).isEqualTo(2);
        assertThat(template.getExpire(key)).isBetween(7100L, 7201L);
        assertThat(values.getAndExpire(key, HOUR)).isEqualTo("2");
        assertThat(template.getExpire(key)).isBetween(3500L, 3600L);
        assertThat(template.expire(key, Duration.ofMillis(100))).isTrue();

        Polling.waitUntil("the key expires", TIMEOUT, () -> !template.hasKey(key));
    }

    @Test
    void setIfAbsentHasOneWinner() throws Exception {
        String key = createKey("order");
        ValueOperations<String, String> values = template.opsForValue();
        assertThat(values.setIfPresent(key, "early")).isFalse();

        assertThat(runConcurrently(() -> values.setIfAbsent(key, "assigned", HOUR)))
                .containsOnlyOnce(true);

        assertThat(values.setIfAbsent(key, "late")).isFalse();
        assertThat(template.getExpire(key)).isPositive();
        assertThat(values.getAndDelete(key)).isEqualTo("assigned");
        assertThat(values.setIfAbsent(key, "again")).isTrue();
    }

    /** The cache writes in the background if its driver can. */
    @Test
    void evictingAllEntriesEmptiesOnlyThatCache() throws Exception {
        RouteService service = context.getBean(RouteService.class);
        List<String> keys = List.of("routes::" + createKey("north"), "routes::" + createKey("south"));
        template.opsForValue().set(createKey("other"), "kept");
        assertThat(service.computeRoute(createKey("north"))).isEqualTo(1);
        assertThat(service.computeRoute(createKey("south"))).isEqualTo(2);
        Polling.waitUntil("both routes are cached", TIMEOUT, () -> template.countExistingKeys(keys) == 2);
        assertThat(service.computeRoute(createKey("north"))).isEqualTo(1);

        service.evictRoutes();

        Polling.waitUntil("both routes are evicted", TIMEOUT, () -> template.countExistingKeys(keys) == 0);
        assertThat(service.computeRoute(createKey("north"))).isEqualTo(3);
        assertThat(template.opsForValue().get(createKey("other"))).isEqualTo("kept");
    }

    @Test
    void sessionsWorkApartFromChangingTheirId() throws Exception {
        var sessionTemplate = new RedisTemplate<String, Object>();
        sessionTemplate.setConnectionFactory(connections);
        sessionTemplate.setKeySerializer(template.getStringSerializer());
        sessionTemplate.setHashKeySerializer(template.getStringSerializer());
        sessionTemplate.afterPropertiesSet();

        checkSessions(new RedisSessionRepository(sessionTemplate));
    }

    @Test
    void shedLockHasOneHolder() throws Exception {
        LockProvider locks = new RedisLockProvider(connections);
        Callable<Optional<SimpleLock>> tryLock =
                () -> locks.lock(new LockConfiguration(Instant.now(), createKey("job"), HOUR, Duration.ZERO));

        List<SimpleLock> holders =
                runConcurrently(tryLock).stream().flatMap(Optional::stream).toList();

        assertThat(holders).hasSize(1);
        SimpleLock extended = holders.getFirst().extend(HOUR, Duration.ZERO).orElseThrow();
        assertThat(tryLock.call()).isEmpty();
        extended.unlock();
        // This lock outlasts its release by the minimum duration.
        tryLock.call().orElseThrow().extend(HOUR, HOUR).orElseThrow().unlock();
        assertThat(tryLock.call()).isEmpty();
    }

    private <S extends Session> void checkSessions(SessionRepository<S> repository) throws Exception {
        S session = repository.createSession();
        String id = session.getId();
        session.setAttribute("user", "ana");
        session.setAttribute("cart", 1);
        repository.save(session);

        S loaded = repository.findById(id);
        loaded.removeAttribute("cart");
        loaded.setAttribute("depot", 7);
        repository.save(loaded);

        assertThat(repository.findById(id).getAttributeNames()).containsExactlyInAnyOrder("user", "depot");
        assertThat(template.getExpire("spring:session:sessions:" + id)).isBetween(1700L, 1801L);

        loaded.changeSessionId();
        assertThatThrownBy(() -> repository.save(loaded)).isInstanceOf(DataAccessException.class);
        assertThat(repository.findById(id).<String>getAttribute("user")).isEqualTo("ana");

        repository.deleteById(id);
        assertThat(repository.findById(id)).isNull();

        S shortSession = repository.createSession();
        shortSession.setMaxInactiveInterval(Duration.ofSeconds(1));
        repository.save(shortSession);
        Polling.waitUntil(
                "the session expires",
                TIMEOUT,
                () -> !template.hasKey("spring:session:sessions:" + shortSession.getId()));
    }

    private String createKey(String name) {
        return driver + ":" + name;
    }

    private static <T> List<T> runConcurrently(Callable<T> task) throws InterruptedException {
        try (ExecutorService threads = Executors.newFixedThreadPool(CONTENDER_COUNT)) {
            return threads.invokeAll(Collections.nCopies(CONTENDER_COUNT, task)).stream()
                    .map(Future::resultNow)
                    .toList();
        }
    }
}
