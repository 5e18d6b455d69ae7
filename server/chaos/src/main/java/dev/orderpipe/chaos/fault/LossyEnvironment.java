package dev.orderpipe.chaos.fault;

import dev.orderpipe.io.AesCtr;
import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.Gmac;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Network;
import dev.orderpipe.io.Sha256;
import dev.orderpipe.io.Worker;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An environment whose network and clock fail as {@link FaultSwitches} directs. */
public final class LossyEnvironment implements Environment {
  private final Environment delegate;
  private final Network network;
  private final Clock clock;

  public LossyEnvironment(Environment delegate, FaultSwitches switches) {
    this.delegate = delegate;
    network = new LossyNetwork(delegate.getNetwork(), switches);
    clock = new FaultyClock(delegate.getClock(), switches);
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public Sha256 createSha256() {
    return delegate.createSha256();
  }

  @Override
  public AesCtr createAesCtr() {
    return delegate.createAesCtr();
  }

  @Override
  public @Nullable Gmac createNativeGmac() {
    return delegate.createNativeGmac();
  }

  @Override
  public Clock getClock() {
    return clock;
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public Metrics getMetrics() {
    return delegate.getMetrics();
  }

  @Override
  public Worker createWorker(String name, Priority priority) {
    return delegate.createWorker(name, priority);
  }

  @Override
  public AsyncWriter createAsyncWriter(String name, int maxLength) {
    return delegate.createAsyncWriter(name, maxLength);
  }

  @Override
  public void wakeUp() {
    delegate.wakeUp();
  }
}
