package dev.orderpipe.recorder;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.transport.TransportSettings;
import dev.orderpipe.recorder.store.AuditLimits;
import java.util.function.Supplier;

/**
 * What the recorder of the sequencer {@code self} works with.
 *
 * @param currentLimits recomputes {@code limits}, which change when a sequencer moves to or from
 *     this machine. It may block.
 */
public record RecorderContext(
    NodeId self,
    Environment environment,
    Transport transport,
    TransportSettings transportSettings,
    Disk disk,
    long minFreeDiskBytes,
    AuditLimits limits,
    Supplier<AuditLimits> currentLimits) {}
