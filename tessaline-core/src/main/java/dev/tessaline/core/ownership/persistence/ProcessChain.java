package dev.tessaline.core.ownership.persistence;

import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The local process, and those of its predecessors that are known to have ended because each start since then had a restart
 * proof. It tells the successor of the process that a withdrawal names from a clone of it. Only the processes that had a fenced
 * range are stored, since a withdrawal names no others. Confined to the control loop.
 *
 * <pre>
 * key   = "ownership/processes"
 * value = formatVersion:1 processes:list
 * </pre>
 */
public final class ProcessChain {
    private static final String KEY = "ownership/processes";
    private static final int FORMAT_VERSION = 1;

    /** A withdrawal that names an earlier process than these makes the range unproved. */
    private static final int MAX_PREDECESSOR_COUNT = 64;

    private final List<ProcessRef> processes = new ArrayList<>();
    private boolean storedChainIsObsolete;
    private boolean localProcessIsStored;

    /** @param predecessorHasEnded whether the last process that used this data directory cannot be running */
    public ProcessChain(MetadataStore store, ProcessRef localProcess, boolean predecessorHasEnded) {
        byte[] value = store.load(KEY).get(KEY);
        if (value != null && predecessorHasEnded) {
            WireReader reader = new WireReader(value);
            reader.readFormatVersion(KEY, FORMAT_VERSION);
            List<ProcessRef> stored = reader.readList(ProcessRef::decode);
            processes.addAll(stored.subList(Math.max(0, stored.size() - MAX_PREDECESSOR_COUNT), stored.size()));
        }
        processes.add(localProcess);
        storedChainIsObsolete = value != null && !predecessorHasEnded;
    }

    public boolean contains(ProcessRef process) {
        return processes.contains(process);
    }

    /**
     * Adds the outstanding change of the stored chain to {@code batch}, which the caller must retry until it is durable.
     *
     * @param storesLocalProcess whether successors may need to recognize the local process; requires feature level 5
     */
    public void addChanges(MetadataBatch batch, boolean storesLocalProcess) {
        if (storesLocalProcess && !localProcessIsStored) {
            localProcessIsStored = true;
            batch.put(KEY, writer -> {
                writer.writeByte(FORMAT_VERSION);
                writer.writeList(processes);
            });
        } else if (storedChainIsObsolete) {
            batch.delete(KEY);
        }
        storedChainIsObsolete = false;
    }
}
