package dev.orderpipe.replica;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.replica.snapshot.TransferSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The sources that one attempt of a {@link Recovery} has not tried yet, and its failures so far.
 */
final class RecoverySources {
  private final List<TransferSource> untriedSources = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final NodeId self;
  private final ClusterView view;

  RecoverySources(NodeId self, ClusterView view) {
    this.self = self;
    this.view = view;
  }

  /**
   * After a failure with both peers each is tried alone, because either may have caused it. The
   * local manifest comes last: peers that skipped the checkpoint still have most of its files.
   */
  void startAttempt() {
    List<NodeId> peers = getFirstSource().fileDonors();
    failures.clear();
    untriedSources.clear();
    untriedSources.add(getFirstSource());
    peers.reversed().forEach(peer -> untriedSources.add(new TransferSource(peer, List.of(peer))));
    untriedSources.add(new TransferSource(/* manifestDonor= */ null, peers));
  }

  TransferSource getFirstSource() {
    // An ejected peer is probably silent, and would cost a timeout.
    List<NodeId> peers =
        Stream.of(self.getPeer(0), self.getPeer(1))
            .sorted(Comparator.comparing(view::isEjected))
            .toList();
    return new TransferSource(peers.getFirst(), peers);
  }

  boolean isExhausted() {
    return untriedSources.isEmpty();
  }

  TransferSource takeNextSource() {
    return untriedSources.removeFirst();
  }

  void recordFailure(IOException failure) {
    failures.add(failure.toString());
  }

  List<String> getFailures() {
    return List.copyOf(failures);
  }
}
