package dev.tessaline.core.node.context;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.ReplicationSettings;

/** The settings of all protocol components. */
public record ProtocolSettings(
        MembershipSettings membership,
        OwnershipSettings ownership,
        ReplicationSettings replication,
        RepairSettings repair,
        HealingSettings healing) {
    public ProtocolSettings(
            MembershipSettings membership,
            OwnershipSettings ownership,
            ReplicationSettings replication,
            RepairSettings repair) {
        this(membership, ownership, replication, repair, HealingSettings.DEFAULT);
    }

    public ProtocolSettings withHealing(HealingSettings newHealing) {
        return new ProtocolSettings(membership, ownership, replication, repair, newHealing);
    }
}
