package dev.orderpipe.feed.exchange;

import dev.orderpipe.feed.exchange.FeedClient.Answer;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.protocol.NodeId;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Fills a {@link FirstCopyQueue} from every sequencer, with a thread for each, until the queue
 * closes. So one slow machine delays no entry; see journal/live-feed.md.
 */
final class LiveReceivers {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private final List<Thread> threads = new ArrayList<>();
  private final FirstCopyQueue queue;
  private final int maxWaitMs;

  /**
   * Starts the threads, each with its own copy of {@code client}. All are redundant but that of
   * {@code primaryReplicaIndex}, whose sequencer has admitted {@code client}.
   */
  LiveReceivers(FeedClient client, int primaryReplicaIndex, long firstSequence, int maxWaitMs) {
    this.maxWaitMs = maxWaitMs;
    queue = new FirstCopyQueue(firstSequence);
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      FeedClient copy = client.createCopy();
      copy.setRedundant(replicaIndex != primaryReplicaIndex);
      startThread(copy, replicaIndex);
    }
  }

  FirstCopyQueue getQueue() {
    return queue;
  }

  void close() {
    queue.close();
    threads.forEach(Thread::interrupt);
  }

  private void startThread(FeedClient client, int replicaIndex) {
    threads.add(
        Thread.ofPlatform()
            .name("feed-receiver-" + (replicaIndex + 1))
            .daemon()
            .start(() -> receiveAnswers(client, replicaIndex)));
  }

  private void receiveAnswers(FeedClient client, int replicaIndex) {
    try (Closeable _ = client::closeStream) {
      while (!queue.isClosed()) {
        if (!tryReceiveAnswer(client, replicaIndex)) {
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException | IOException _) {
      // Both occur only while this thread ends.
    } finally {
      queue.close();
    }
  }

  /** Drops the cause of a failure: if all sequencers fail, {@link FeedReader} asks them again. */
  private boolean tryReceiveAnswer(FeedClient client, int replicaIndex) {
    try {
      Answer answer =
          client.isStreaming()
              ? client.readAnswer()
              : client.fetchEntries(
                  client.getAddress(replicaIndex), queue.getNextSequence(), maxWaitMs);
      queue.addAnswer(answer);
      return answer.status() != FetchStatus.ABSENT;
    } catch (IOException _) {
      return false;
    }
  }
}
