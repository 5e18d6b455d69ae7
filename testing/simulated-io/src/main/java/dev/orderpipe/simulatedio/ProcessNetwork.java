package dev.orderpipe.simulatedio;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Network;
import dev.orderpipe.simulatedio.SimulatedNetwork.Listener;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;

/** One process's access to the {@link SimulatedNetwork}. */
final class ProcessNetwork implements Network {
  private static final long BULK_TIMEOUT_NS = 500_000_000;
  private static final long BULK_NS_PER_BYTE = 2;

  /** TCP hides loss unless this many transmissions of one segment fail in a row. */
  private static final int TCP_TRANSMISSION_COUNT = 3;

  private record Binding<T>(PortTable<T> table, InetSocketAddress address, T owner) {
    boolean isBound() {
      return owner.equals(table.find(address));
    }

    void bind() throws IOException {
      table.bind(address, owner);
    }

    void unbind() {
      table.unbind(address, owner);
    }
  }

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final List<Runnable> closeActions = new ArrayList<>();
  private final List<Binding<?>> bindings = new ArrayList<>();
  private boolean addressesAreRemote;

  ProcessNetwork(SimulatedProcess process, Scheduler scheduler, SimulatedNetwork network) {
    this.process = process;
    this.scheduler = scheduler;
    this.network = network;
  }

  @Override
  public DatagramSocket openDatagramSocket(InetSocketAddress address) throws IOException {
    InetSocketAddress localAddress = network.getSockets().resolveLocalAddress(address);
    SimulatedSocket socket = new SimulatedSocket(process, network, localAddress);
    network.getSockets().bind(localAddress, socket);
    closeActions.add(socket::close);
    bindings.add(new Binding<>(network.getSockets(), localAddress, socket));
    return socket;
  }

  @Override
  public boolean canBindDatagramSocket(InetSocketAddress address) {
    return !addressesAreRemote && Network.super.canBindDatagramSocket(address);
  }

  @Override
  public Closeable listen(InetSocketAddress address, BulkHandler handler) throws IOException {
    InetSocketAddress localAddress = network.getListeners().resolveLocalAddress(address);
    Listener listener = new Listener(process, handler);
    network.getListeners().bind(localAddress, listener);
    Runnable closeAction = () -> network.getListeners().unbind(localAddress, listener);
    closeActions.add(closeAction);
    bindings.add(new Binding<>(network.getListeners(), localAddress, listener));
    return closeAction::run;
  }

  @Override
  public void exchange(InetSocketAddress target, byte[] request, BulkMessage response)
      throws IOException {
    Listener listener = network.getListeners().find(target);
    if (listener == null) {
      scheduler.getCurrentThread().addBlockedNs(2 * network.sampleLatencyNs());
      throw new ConnectException("Connection refused: " + target);
    }
    byte[] answer = callHandler(listener, transferMessage(process, listener.process(), request));
    response.clear();
    response.append(transferMessage(listener.process(), process, answer));
  }

  void treatAddressesAsRemote() {
    addressesAreRemote = true;
  }

  void releaseAddresses() {
    bindings.removeIf(binding -> !binding.isBound());
    bindings.forEach(Binding::unbind);
  }

  void reclaimAddresses() throws IOException {
    for (Binding<?> binding : bindings) {
      binding.bind();
    }
  }

  void closeAll() {
    closeActions.forEach(Runnable::run);
    closeActions.clear();
  }

  private byte[] transferMessage(SimulatedProcess source, SimulatedProcess target, byte[] message)
      throws IOException {
    Invariants.check(
        message.length <= MAX_BULK_MESSAGE_BYTES,
        "a bulk message is within the limit",
        message.length,
        MAX_BULK_MESSAGE_BYTES);
    network.observeBulkMessage(message);
    double lossProbability = 1 - network.getDeliveryProbability(source.getName(), target.getName());
    if (target.isPaused()
        || process.getRandom().nextDouble() < Math.pow(lossProbability, TCP_TRANSMISSION_COUNT)) {
      throw waitForTimeout();
    }
    scheduler
        .getCurrentThread()
        .addBlockedNs(network.sampleLatencyNs() + message.length * BULK_NS_PER_BYTE);
    return message.clone();
  }

  private byte[] callHandler(Listener listener, byte[] request) throws IOException {
    ThreadContext handlerThread = new ThreadContext(listener.process().getName());
    ThreadContext callerThread = scheduler.switchThread(handlerThread);
    BulkMessage response = new BulkMessage();
    try {
      listener.handler().handle(request, response);
    } finally {
      scheduler.switchThread(callerThread);
      callerThread.addBlockedNs(handlerThread.takeBlockedNs());
    }
    if (handlerThread.isDiskStalled()) {
      throw waitForTimeout();
    }
    return response.toByteArray();
  }

  private SocketTimeoutException waitForTimeout() {
    scheduler.getCurrentThread().addBlockedNs(BULK_TIMEOUT_NS);
    return new SocketTimeoutException("Read timed out");
  }
}
