package dev.orderpipe.replica.snapshot;

import dev.orderpipe.protocol.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one transfer gets a snapshot.
 *
 * @param manifestDonor null if the manifest is on the local disk, and only files are missing
 */
public record TransferSource(@Nullable NodeId manifestDonor, List<NodeId> fileDonors) {}
