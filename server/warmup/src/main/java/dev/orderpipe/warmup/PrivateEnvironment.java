package dev.orderpipe.warmup;

import dev.orderpipe.io.AesCtr;
import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Gmac;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Network;
import dev.orderpipe.io.Sha256;
import dev.orderpipe.io.Worker;
import java.io.Closeable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The environment of one private node. {@code onOpen} gets the resources that it leaves open. */
record PrivateEnvironment(
    Environment system, Network network, Metrics metrics, Consumer<Closeable> onOpen)
    implements Environment {
  @Override
  public Clock getClock() {
    return system.getClock();
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public RandomGenerator getRandom() {
    return system.getRandom();
  }

  @Override
  public Metrics getMetrics() {
    return metrics;
  }

  @Override
  public Worker createWorker(String name, Priority priority) {
    return system.createWorker("warm-up-" + name, priority);
  }

  @Override
  public AsyncWriter createAsyncWriter(String name, int maxLength) {
    AsyncWriter writer = system.createAsyncWriter(name, maxLength);
    onOpen.accept(writer::close);
    return writer;
  }

  @Override
  public void wakeUp() {
    system.wakeUp();
  }

  @Override
  public Sha256 createSha256() {
    return system.createSha256();
  }

  @Override
  public AesCtr createAesCtr() {
    return system.createAesCtr();
  }

  @Override
  public @Nullable Gmac createNativeGmac() {
    return system.createNativeGmac();
  }
}
