package dev.tessaline.simulator.client;

import java.util.List;
import java.util.stream.Stream;

/**
 * One state that a key may have by the documented order of reports, SET and DEL. It knows no version. Each {@code apply} method returns
 * the states that may follow.
 *
 * @param valueId {@link #ABSENT} if the key has no value
 * @param eventTimeMillis that of the value, or {@link #NO_TIME} if it is no report
 * @param rejectedMillis the event time up to which every SETNEWER is ignored
 * @param undecidedMillis the event time up to which a SETNEWER may be ignored, since the time of a write is known only within bounds
 * @param hasReportHistory whether no purge can make the key forget those times
 * @param fromBackup whether a restore has written the value, from a backup that precedes every report
 */
record ReportModel(
        int valueId,
        long eventTimeMillis,
        long rejectedMillis,
        long undecidedMillis,
        boolean hasReportHistory,
        boolean fromBackup) {
    static final int ABSENT = 0;
    static final long NO_TIME = -1;
    static final ReportModel INITIAL = new ReportModel(ABSENT, NO_TIME, NO_TIME, NO_TIME, false);

    ReportModel(
            int valueId, long eventTimeMillis, long rejectedMillis, long undecidedMillis, boolean hasReportHistory) {
        this(valueId, eventTimeMillis, rejectedMillis, undecidedMillis, hasReportHistory, false);
    }

    ReportModel withValueFromBackup() {
        return new ReportModel(valueId, eventTimeMillis, rejectedMillis, undecidedMillis, hasReportHistory, true);
    }

    /** Applies a SET, a DEL or a job's value, which counts as made between the two times. */
    List<ReportModel> applyWrite(int newValueId, long earliestMillis, long latestMillis) {
        return List.of(new ReportModel(
                newValueId,
                NO_TIME,
                Math.max(Math.max(rejectedMillis, eventTimeMillis), earliestMillis),
                Math.max(Math.max(undecidedMillis, eventTimeMillis), latestMillis),
                hasReportHistory));
    }

    List<ReportModel> applyReport(int newValueId, long newEventTimeMillis) {
        boolean mayBeForgotten = valueId == ABSENT && !hasReportHistory;
        if (mayBeForgotten && newEventTimeMillis <= undecidedMillis) {
            return List.of(this, new ReportModel(newValueId, newEventTimeMillis, NO_TIME, undecidedMillis, true));
        }
        if (newEventTimeMillis <= rejectedMillis || newEventTimeMillis < eventTimeMillis) {
            return List.of(this);
        }
        return selectOutcomes(
                newValueId,
                newEventTimeMillis,
                newEventTimeMillis <= undecidedMillis || newEventTimeMillis == eventTimeMillis);
    }

    List<ReportModel> applyRestore(int newValueId, long newEventTimeMillis) {
        if (valueId == ABSENT) {
            return List.of(new ReportModel(
                    newValueId,
                    newEventTimeMillis,
                    hasReportHistory ? rejectedMillis : NO_TIME,
                    undecidedMillis,
                    true));
        }
        if (fromBackup) {
            return selectOutcomes(newValueId, newEventTimeMillis, false);
        }
        if (eventTimeMillis == NO_TIME || newEventTimeMillis < eventTimeMillis) {
            return applyReport(newValueId, newEventTimeMillis);
        }
        return selectOutcomes(newValueId, newEventTimeMillis, newEventTimeMillis == eventTimeMillis);
    }

    private List<ReportModel> selectOutcomes(int newValueId, long newEventTimeMillis, boolean mayBeIgnored) {
        var replaced = new ReportModel(newValueId, newEventTimeMillis, rejectedMillis, undecidedMillis, true);
        return Stream.of(replaced, this).limit(mayBeIgnored ? 2 : 1).toList();
    }
}
