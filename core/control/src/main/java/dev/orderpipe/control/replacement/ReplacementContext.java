package dev.orderpipe.control.replacement;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ReplacementConfig;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.transport.SlotChannel;
import java.net.InetAddress;
import java.util.random.RandomGenerator;

/** What one sequencer needs to move the slots of its partition. */
public record ReplacementContext(
    int partition,
    NodeId self,
    ReplacementConfig replacement,
    SlotChannel channel,
    RandomGenerator random) {
  void sendToSupervisor(SlotMessage message, InetAddress host) {
    channel.sendMessage(message, SlotDatagram.NODES, replacement.getSupervisorAddress(host));
  }
}
