package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.protocol.control.CloseSessionDecoder;
import dev.orderpipe.protocol.control.OpenSessionDecoder;
import dev.orderpipe.protocol.control.RepliesEncoder;
import dev.orderpipe.protocol.control.ReplyNakDecoder;
import dev.orderpipe.protocol.control.RequestsDecoder;
import dev.orderpipe.protocol.control.SessionProbeDecoder;
import dev.orderpipe.protocol.control.SessionStatusEncoder;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.reply.ReplyRunWriter;
import dev.orderpipe.protocol.reply.ReplyRuns;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.slot.SiteMessage;
import dev.orderpipe.protocol.slot.SplitMessage.SplitRequest;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The server side of the session protocol over real transports, with one state shared by all nodes.
 * It accepts every request; a request's sequence number is its position in {@link #records} plus 1.
 */
final class FakePartition {
  static final Key NODE_KEY = Key.generate(new SplittableRandom(1));
  static final int CREDIT = 64;

  private static final long CLUSTER_ID = 1;
  private static final int VERSION = RequestsDecoder.SCHEMA_VERSION;

  /** The stamped records. */
  final List<Buffer> records = new ArrayList<>();

  /** By replica index: the reason with which a reply replica answers, or null if it is silent. */
  final Reason[] replyReasons = {Reason.OK, Reason.OK, Reason.OK};

  /** By replica index: the epoch of the replies. */
  final int[] replyEpochs = {1, 1, 1};

  /** The number of log records from other sessions, which follow those of this one. */
  long otherRecordCount;

  boolean available = true;
  boolean lowDisk;
  boolean confirmsReplies;
  boolean testCluster;
  int partitionCount;
  int datagramBytes;
  boolean relaysProbes = true;
  int tradingDay = 1;
  int requestMessageCount;
  int probeCount;
  int nakCount;
  boolean answersSplitRequests = true;

  /** What a status reports instead of the holder's address, as behind a NAT. */
  InetSocketAddress translatedAddress;

  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final List<Transport> transports = new ArrayList<>();
  private final Clock clock;
  private final List<SplitUpdate> splits = new ArrayList<>();
  private final BitSet redirectedIndexes = new BitSet();
  private final int partition;
  private HashRange range = HashRange.ALL;
  private int mapVersion;
  private SiteMap siteMap = SiteMap.INITIAL;
  private long view;
  private long sessionOpenNs;
  private int sessionId;
  private long sessionNumber;
  private long sessionNonce;
  private long gatewayEpoch;
  private int holderMessageCount;
  private long sessionStartIndex;
  private InetSocketAddress sessionAddress;

  FakePartition(int partition, Function<NodeId, Environment> environments) throws IOException {
    clock = environments.apply(NodeId.ALL.getFirst()).getClock();
    this.partition = partition;
    List<DatagramSocket> sockets = new ArrayList<>();
    for (NodeId node : NodeId.ALL) {
      sockets.add(
          environments
              .apply(node)
              .getNetwork()
              .openDatagramSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
      addresses.add(sockets.getLast().getLocalAddress());
    }
    TransportSettings settings =
        new TransportSettings(CLUSTER_ID, partition, addresses, Limits.MIN_DATAGRAM_BYTES);
    for (NodeId node : NodeId.ALL) {
      transports.add(
          Transport.forNode(
              environments.apply(node), sockets.get(node.index()), settings, node, NODE_KEY));
      SlotChannel channel = transports.getLast().getSlotChannel();
      channel.setSiteListener(
          (message, principal, source) -> {
            if (message instanceof SiteMessage.MapRequest) {
              channel.sendMessage(new SiteMessage.MapUpdate(siteMap, 0), principal, source);
            }
            splits.stream()
                .filter(
                    update ->
                        answersSplitRequests
                            && message.equals(new SplitRequest(update.split().child())))
                .forEach(update -> channel.sendMessage(update, principal, source));
          });
    }
  }

  static ClusterAccess createAccess(int principal, FakePartition... partitions) {
    return createAccess(principal, /* gatewayCount= */ 2, List.of(partitions));
  }

  static ClusterAccess createAccess(
      int principal, int gatewayCount, List<FakePartition> partitions) {
    List<PartitionConfig> configs =
        partitions.stream().map(partition -> new PartitionConfig(partition.addresses)).toList();
    ClusterConfig config =
        ClusterConfig.createDefault(CLUSTER_ID, 100, gatewayCount, configs)
            .withDatagramBytes(Limits.MIN_DATAGRAM_BYTES);
    return new ClusterAccess(config, principal, NODE_KEY.deriveClientKey(principal));
  }

  Agent createAgent(List<NodeId> nodes) {
    return new Agent() {
      @Override
      public int doWork(long nowNs) {
        int workCount = 0;
        for (NodeId node : nodes) {
          workCount +=
              transports
                  .get(node.index())
                  .poll(
                      (client, type, buffer, offset, length) ->
                          handleMessage(node, client, type, copyRange(buffer, offset, length)));
        }
        transports.forEach(Transport::flush);
        return workCount;
      }

      @Override
      public long getNextDeadlineNs() {
        return Long.MAX_VALUE;
      }
    };
  }

  /** Forks {@code child} from this partition, in a cluster that had one partition at first. */
  void splitOff(FakePartition child, long boundaryHash) {
    Split split = new Split(partition, child.partition, boundaryHash, records.size());
    splits.add(new SplitUpdate(split, new Site(CLUSTER_ID, child.addresses)));
    mapVersion = child.partition;
    child.mapVersion = mapVersion;
    child.range = new HashRange(boundaryHash, range.lastHash());
    range = new HashRange(range.firstHash(), boundaryHash - 1);
    child.records.addAll(records);
    child.sessionStartIndex = records.size();
    child.sessionId = sessionId;
    child.sessionNumber = sessionNumber + 1;
    child.sessionNonce = sessionNonce;
    child.gatewayEpoch = gatewayEpoch;
    child.sessionAddress = sessionAddress;
  }

  /** Forgets the splits, as the log of a promoted standby may. */
  void loseSplits() {
    mapVersion = 0;
  }

  /** Announces a timeline that lacks the records after {@code forkSequence}. */
  void loseRecordsAfter(long forkSequence) {
    Timeline timeline = new Timeline(Timeline.createId(1, 1), 0, forkSequence, 0);
    siteMap =
        new SiteMap(
            forkSequence + 1,
            timeline,
            List.of(timeline),
            Site.NONE,
            Site.NONE,
            0,
            SiteMap.NOT_SEALED,
            Admission.OPEN);
  }

  void revertToFirstView() {
    view = 0;
  }

  void electNextLeader() {
    view++;
  }

  void closeSession() {
    sessionNumber++;
    sessionNonce = 0;
    gatewayEpoch = 0;
  }

  boolean hasOpenSession() {
    return sessionNonce != 0;
  }

  private void handleMessage(NodeId node, Sender client, MessageType type, Buffer body) {
    boolean gap = false;
    switch (type) {
      case REPLY_NAK -> {
        nakCount++;
        sendReplies(
            node.replicaIndex(),
            new ReplyNakDecoder().wrap(body, 0, body.capacity(), VERSION).firstRequestNumber());
        return;
      }
      case SESSION_PROBE -> {
        SessionProbeDecoder probe =
            new SessionProbeDecoder().wrap(body, 0, body.capacity(), VERSION);
        probeCount++;
        holderMessageCount += probe.nonce() == sessionNonce ? 1 : 0;
        boolean isKnown = probe.sessionId() != 0 || probe.nonce() == sessionNonce;
        claimStatus(node, client)
            .fromLeader(
                Flags.encode(
                    node.replicaIndex() == view % NodeId.GROUP_SIZE
                        || (relaysProbes && probe.relay() != 0)))
            .sessionId(isKnown ? toSessionId(client) : 0);
        return;
      }
      case OPEN_SESSION ->
          openSession(client, new OpenSessionDecoder().wrap(body, 0, body.capacity(), VERSION));
      case CLOSE_SESSION -> {
        if (new CloseSessionDecoder().wrap(body, 0, body.capacity(), VERSION).sessionNumber()
            == sessionNumber) {
          closeSession();
        }
      }
      default -> gap = !stampRequests(body);
    }
    claimStatus(node, client).gap(Flags.encode(gap));
  }

  private void openSession(Sender client, OpenSessionDecoder open) {
    if (open.expectedSessionNumber() == sessionNumber && open.nonce() != sessionNonce) {
      sessionId = toSessionId(client);
      sessionNumber++;
      sessionNonce = open.nonce();
      gatewayEpoch = open.gatewayEpoch();
      sessionOpenNs = clock.getMonotonicNs();
      sessionAddress = client.getAddress();
      sessionStartIndex = records.size();
    }
  }

  private boolean stampRequests(Buffer body) {
    RequestsDecoder requests =
        new RequestsDecoder().wrap(body, 0, RequestsDecoder.BLOCK_LENGTH, VERSION);
    requestMessageCount++;
    long firstNewNumber = getNextRequestNumber();
    long number = requests.firstRequestNumber();
    if (requests.sessionNumber() != sessionNumber || number > firstNewNumber) {
      return false;
    }
    for (int offset = requests.limit(); offset < body.capacity(); number++) {
      int length = BatchLayout.getRecordLength(body, offset);
      if (number == getNextRequestNumber()) {
        RequestReader request = new RequestReader().wrap(body, offset);
        redirectedIndexes.set(
            records.size(),
            request.getType().hasRequestId() && !range.containsAccount(request.getAccount()));
        records.add(copyRange(body, offset, length));
      }
      offset += length;
    }
    assertThat(number)
        .as("end of the request numbers sent")
        .isLessThanOrEqualTo(firstNewNumber + CREDIT);
    IntStream.range(0, NodeId.GROUP_SIZE)
        .forEach(replicaIndex -> sendReplies(replicaIndex, firstNewNumber));

    return true;
  }

  private void sendReplies(int replicaIndex, long firstNumber) {
    for (long number = firstNumber;
        replyReasons[replicaIndex] != null && number < getNextRequestNumber();
        number++) {
      Outbox outbox =
          transports
              .get(NodeId.of(Role.REPLY, replicaIndex).index())
              .getClientOutbox(Sessions.getPrincipal(sessionId), sessionAddress);
      ReplyRunWriter writer = new ReplyRunWriter();
      boolean isRedirected = redirectedIndexes.get((int) (sessionStartIndex + number));
      writer.addDecision(
          (isRedirected ? Reason.WRONG_PARTITION : replyReasons[replicaIndex]).code());
      Buffer run = writer.finishRun(number, sessionStartIndex + number + 1, 0);
      int length = ReplyRuns.getLength(run, 0);
      int offset = outbox.claim(MessageType.REPLIES, RepliesEncoder.BLOCK_LENGTH + length);
      RepliesEncoder replies =
          new RepliesEncoder()
              .wrap(outbox.getBuffer(), offset)
              .sessionId(sessionId)
              .sessionNumber(sessionNumber)
              .epoch(replyEpochs[replicaIndex])
              .mapVersion(mapVersion)
              .confirmed(Flags.encode(confirmsReplies));
      outbox.getBuffer().putBytes(replies.limit(), run, 0, length);
    }
  }

  /** Returns the leader's status, which the caller may amend before the flush. */
  private SessionStatusEncoder claimStatus(NodeId node, Sender client) {
    Outbox outbox =
        transports.get(node.index()).getClientOutbox(client.getPrincipal(), client.getAddress());
    int offset = outbox.claim(MessageType.SESSION_STATUS, SessionStatusEncoder.BLOCK_LENGTH);
    Arrays.fill(
        outbox.getBuffer().byteArray(),
        offset,
        offset + SessionStatusEncoder.BLOCK_LENGTH,
        (byte) 0);
    InetSocketAddress holder = sessionAddress == null ? new InetSocketAddress(0) : sessionAddress;
    holder = translatedAddress == null ? holder : translatedAddress;
    return new SessionStatusEncoder()
        .wrap(outbox.getBuffer(), offset)
        .view(((long) siteMap.timeline().getGeneration() << Integer.SIZE) + view)
        .leaderReplicaIndex((byte) (view % NodeId.GROUP_SIZE))
        .fromLeader((byte) 1)
        .available(Flags.encode(available))
        .lowDisk(Flags.encode(lowDisk))
        .gap((byte) 0)
        .currentDay(tradingDay)
        .daySequence(tradingDay)
        .sessionId(toSessionId(client))
        .sessionNumber(sessionNumber)
        .gatewayEpoch(gatewayEpoch)
        .nonce(sessionNonce)
        .holderMessageCount(holderMessageCount)
        .putHolderHost(Addresses.encode(holder), 0, Addresses.LENGTH)
        .holderPort(holder.getPort())
        .holderAgeNanos(clock.getMonotonicNs() - sessionOpenNs)
        .testCluster(Flags.encode(testCluster))
        .partitionCount(partitionCount)
        .siteMapVersion(siteMap.version())
        .mapVersion(mapVersion)
        .datagramBytes(datagramBytes)
        .committedSequence(Math.max(sessionNumber, records.size()) + otherRecordCount)
        .committedRequestNumber(getNextRequestNumber())
        .nextRequestNumber(getNextRequestNumber())
        .requestLimit(getNextRequestNumber() + CREDIT);
  }

  private long getNextRequestNumber() {
    return records.size() - sessionStartIndex;
  }

  private static int toSessionId(Sender client) {
    return client.getPrincipal() == Principals.OPERATOR
        ? Sessions.FIRST_OPERATOR
        : client.getPrincipal();
  }

  private static Buffer copyRange(Buffer buffer, int offset, int length) {
    return new Buffer(Arrays.copyOfRange(buffer.byteArray(), offset, offset + length));
  }
}
