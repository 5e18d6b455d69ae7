package dev.orderpipe.simulator.fault;

import dev.orderpipe.simulatedio.NetworkConditions;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Partitions, loss, duplication, reordering and corruption. */
record NetworkFaults(SimulatedNetwork network, TargetSelector targets, RandomGenerator random) {
  private static final List<Double> LOSS_PROBABILITIES = List.of(0.01, 0.1, 0.5, 1.0, 1.0);
  private static final double CORRUPTION_PROBABILITY = 0.02;
  private static final int MAX_CUT_LINKS = 6;

  private record Link(String source, String target) {
    @Override
    public String toString() {
      return source + " to " + target;
    }
  }

  Fault isolateProcess() {
    String name = targets.drawProcess().getName();
    network.isolate(name);
    return new Fault(
        name,
        () -> {
          network.setInboundLoss(name, 0);
          network.setOutboundLoss(name, 0);
        });
  }

  Fault dropInbound() {
    return dropDatagrams(network::setInboundLoss);
  }

  Fault dropOutbound() {
    return dropDatagrams(network::setOutboundLoss);
  }

  /** Cuts a few links, each in one direction or both. */
  Fault cutLinks() {
    List<Link> links = new ArrayList<>();
    for (int count = Draws.drawLogUniform(random, 1, MAX_CUT_LINKS); count > 0; count--) {
      List<String> names =
          Stream.generate(() -> targets.drawProcess().getName()).distinct().limit(2).toList();
      Link link = new Link(names.getFirst(), names.getLast());
      links.add(link);
      if (random.nextBoolean()) {
        links.add(new Link(/* source= */ link.target, /* target= */ link.source));
      }
    }
    return blockLinks(links);
  }

  /** Leaves the node's other links intact, so a leader goes on stamping what it cannot commit. */
  Fault separateFromGroup() {
    SimulatedNode node = targets.drawNode();
    List<Link> links = new ArrayList<>();
    for (SimulatedNode peer : targets.getPeers(node)) {
      links.add(new Link(node.getName(), peer.getName()));
      links.add(new Link(peer.getName(), node.getName()));
    }
    return blockLinks(links);
  }

  private Fault blockLinks(List<Link> links) {
    links.forEach(link -> network.setLinkLoss(link.source, link.target, 1));
    return new Fault(
        links, () -> links.forEach(link -> network.setLinkLoss(link.source, link.target, 0)));
  }

  /** Late duplicates can reach a later view, session or process. */
  Fault degradeAllLinks() {
    NetworkConditions conditions =
        NetworkConditions.RELIABLE
            .withLatency(
                Duration.ZERO, Duration.ofNanos(Draws.drawLogUniform(random, 100_000, 10_000_000)))
            .withLoss(drawProbability())
            .withDuplication(drawProbability())
            .withReordering(
                drawProbability(), Duration.ofMillis(Draws.drawLogUniform(random, 1, 2000)));
    network.setConditions(conditions);
    return new Fault(conditions, () -> network.setConditions(NetworkConditions.RELIABLE));
  }

  Fault corruptDatagrams() {
    network.setFilter(
        (_, _, data) -> {
          if (random.nextDouble() < CORRUPTION_PROBABILITY) {
            data[random.nextInt(data.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
          }
          return true;
        });
    return new Fault("all links", () -> network.setFilter((_, _, _) -> true));
  }

  private Fault dropDatagrams(BiConsumer<String, Double> lossSetter) {
    String name = targets.drawProcess().getName();
    double probability = Draws.drawElement(random, LOSS_PROBABILITIES);
    lossSetter.accept(name, probability);
    return new Fault(name + " with probability " + probability, () -> lossSetter.accept(name, 0.0));
  }

  private double drawProbability() {
    return Draws.drawLogUniform(random, 1, 300) / 1000.0;
  }
}
