package dev.orderpipe.protocol.transport;

/** The receiver's state for the datagrams from one boot of one source to one destination. */
final class InboundStream {
  final long bootId;
  final int streamId;

  final ReplayWindow replayWindow = new ReplayWindow();
  final LossDetector lossDetector = new LossDetector(replayWindow);

  InboundStream(long bootId, int streamId) {
    this.bootId = bootId;
    this.streamId = streamId;
  }
}
