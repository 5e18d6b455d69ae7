package dev.orderpipe.protocol.transport;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The address of each process that has answered an {@link AddressChallenges address challenge} as
 * one client endpoint.
 */
final class ProvenAddresses {
  /** The range is part of the key, because one gateway's key must not move a range's address. */
  private record Entry(
      long bootId, int extraGatewayCount, InetSocketAddress address, long serial) {}

  private final List<Entry> entries = new ArrayList<>();

  /** A proof up to this serial may be the replay of one whose process was removed. */
  private long removedSerial = AddressChallenges.NO_PROOF;

  boolean isProven(long bootId, int extraGatewayCount, InetSocketAddress address) {
    Entry entry = findEntry(bootId, extraGatewayCount);
    return entry != null && entry.address.equals(address);
  }

  /** Takes a proof, and returns whether {@code address} is the process's address afterwards. */
  boolean acceptProof(long bootId, int extraGatewayCount, InetSocketAddress address, long serial) {
    Entry entry = findEntry(bootId, extraGatewayCount);
    if (serial > (entry == null ? removedSerial : entry.serial)) {
      entries.remove(entry);
      entries.addFirst(new Entry(bootId, extraGatewayCount, address, serial));
    }
    return isProven(bootId, extraGatewayCount, address);
  }

  /** Requires a new proof of a process for which the replay window of a stream is lost. */
  void removeProcess(long bootId) {
    for (int i = entries.size() - 1; i >= 0; i--) {
      if (entries.get(i).bootId == bootId) {
        removedSerial = Math.max(removedSerial, entries.remove(i).serial);
      }
    }
  }

  private @Nullable Entry findEntry(long bootId, int extraGatewayCount) {
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.bootId == bootId && entry.extraGatewayCount == extraGatewayCount) {
        return entry;
      }
    }
    return null;
  }
}
