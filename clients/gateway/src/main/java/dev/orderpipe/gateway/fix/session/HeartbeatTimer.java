package dev.orderpipe.gateway.fix.session;

import java.util.concurrent.TimeUnit;

/** Sends Heartbeats and TestRequests, and ends a session whose client stays silent. */
final class HeartbeatTimer {
  private final SessionOutput output;
  private final Transmitter transmitter;
  private final long intervalNs;
  private long receiveDeadlineNs;
  private boolean isTestRequestSent;

  HeartbeatTimer(SessionOutput output, Transmitter transmitter, long intervalSeconds, long nowNs) {
    this.output = output;
    this.transmitter = transmitter;
    intervalNs = TimeUnit.SECONDS.toNanos(intervalSeconds);
    recordActivity(nowNs);
  }

  void recordActivity(long nowNs) {
    receiveDeadlineNs = nowNs + intervalNs + intervalNs / 2;
    isTestRequestSent = false;
  }

  void checkDeadlines(long nowNs) {
    if (nowNs < receiveDeadlineNs) {
      if (nowNs - transmitter.getLastSendNs() >= intervalNs) {
        output.sendHeartbeat(null);
      }
    } else if (isTestRequestSent) {
      transmitter.logOut("the client has not answered a TestRequest");
    } else {
      output.sendTestRequest("idle");
      isTestRequestSent = true;
      receiveDeadlineNs = nowNs + intervalNs;
    }
  }
}
