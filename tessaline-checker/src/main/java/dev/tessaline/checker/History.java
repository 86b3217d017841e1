package dev.tessaline.checker;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A listener for {@link HistoryChecker} that keeps every event in memory, for short runs. Thread-safe. */
public final class History implements Consumer<HistoryEvent> {
    private final List<HistoryEvent> events = new ArrayList<>();

    @Override
    public synchronized void accept(HistoryEvent event) {
        events.add(event);
    }

    public synchronized List<HistoryEvent> getEvents() {
        return List.copyOf(events);
    }

    /** Returns the calls and replies of one key, one per line. */
    public synchronized String describeKey(int key) {
        return events.stream()
                .filter(event -> event.key() == key)
                .map(HistoryEvent::formatLine)
                .collect(joining("\n"));
    }
}
