package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.NodeAddress;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NamedPeerTest {
    private static final InetAddress FIRST_RECORD = InetAddress.ofLiteral("127.0.0.1");
    private static final InetAddress SECOND_RECORD = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress SOURCE = InetAddress.ofLiteral("127.0.0.3");
    private static final long PROCESS_ID = 7;

    private final AtomicInteger moveCount = new AtomicInteger();
    private final Semaphore failedLookups = new Semaphore(0);
    private final NamedPeer peer =
            new NamedPeer(new HostRecords("node.test", this::lookUpHost), moveCount::incrementAndGet);
    private volatile boolean lookupsFail;

    @BeforeEach
    void awaitFirstLookup() {
        peer.getHostRecords().refreshIfDue().join();
        peer.getHostRecords().addListener(peer::setRecords);
        peer.recordDatagram(PROCESS_ID, SOURCE);
    }

    @Test
    void keepsRecordsWhileLookupsFail() throws InterruptedException {
        lookupsFail = true;
        // The second failure shows that the first one has been handled.
        while (!failedLookups.tryAcquire(2, 50, TimeUnit.MILLISECONDS)) {
            peer.getHostRecords().resetRefreshInterval();
            var _ = peer.getHostRecords().refreshIfDue();
        }

        assertThat(peer.getCandidates()).containsExactly(FIRST_RECORD, SECOND_RECORD);
    }

    @Test
    void failuresOfSeveralLoopsAdvanceByOneRecord() {
        peer.recordFailure(FIRST_RECORD);
        peer.recordFailure(FIRST_RECORD);

        assertThat(peer.getCandidates()).containsExactly(SECOND_RECORD, FIRST_RECORD);
    }

    @Test
    void prefersSourceUntilAnotherProcessAnswersThere() {
        peer.setSource(PROCESS_ID, SOURCE);
        peer.recordAnswer(SOURCE, PROCESS_ID);
        assertThat(peer.getCandidates()).startsWith(SOURCE);
        assertThat(moveCount).hasValue(1);

        peer.recordAnswer(SOURCE, PROCESS_ID + 1);
        assertThat(peer.getCandidates()).containsExactly(FIRST_RECORD, SECOND_RECORD);
        assertThat(moveCount).hasValue(2);
    }

    @Test
    void peersOnOneHostShareItsRecords() {
        HostResolver resolver = new HostResolver(this::lookUpHost, _ -> {});
        resolver.refreshRecords(List.of(new NodeAddress("node.test", 7379))).join();
        lookupsFail = true;

        assertThat(resolver.expandSeeds(List.of(new NodeAddress("node.test", 7380))))
                .containsExactly(new NodeAddress("127.0.0.1", 7380), new NodeAddress("127.0.0.2", 7380));
    }

    private InetAddress[] lookUpHost(String host) throws UnknownHostException {
        if (lookupsFail) {
            failedLookups.release();
            throw new UnknownHostException(host);
        }
        return new InetAddress[] {FIRST_RECORD, SECOND_RECORD};
    }
}
