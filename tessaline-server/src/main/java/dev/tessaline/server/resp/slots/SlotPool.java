package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.Member;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Slots that have the same holders, and the number of them that each coordinator has yet to get. */
final class SlotPool {
    final List<Assignee> holders;
    List<Assignee> coordinators;
    final int[] quotas = new int[Member.RACK_COUNT];
    int slotCount;

    SlotPool(List<Assignee> holders) {
        this.holders = holders;
        this.coordinators = holders;
    }

    /** Divides the slots anew, so that the coordinators' totals come closest to the proportions of {@code capacity}. */
    void balanceQuotas(ToDoubleFunction<Assignee> capacity) {
        double[] costs = new double[coordinators.size()];
        for (int index = 0; index < costs.length; index++) {
            coordinators.get(index).slotCount -= quotas[index];
            quotas[index] = 0;
            costs[index] = 1 / capacity.applyAsDouble(coordinators.get(index));
        }
        for (int count = 0; count < slotCount; count++) {
            int best = 0;
            for (int index = 1; index < costs.length; index++) {
                if (coordinators.get(index).slotCount * costs[index] < coordinators.get(best).slotCount * costs[best]) {
                    best = index;
                }
            }
            quotas[best]++;
            coordinators.get(best).slotCount++;
        }
    }

    Assignee takeCoordinator() {
        int index = 0;
        while (quotas[index] == 0) {
            index++;
        }
        quotas[index]--;
        return coordinators.get(index);
    }
}
