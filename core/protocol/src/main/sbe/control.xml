<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    package="dev.orderpipe.protocol.control" id="2" version="0" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader" description="Required by SBE; never encoded">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="IpAddress" primitiveType="uint8" length="16" description="IPv6, or IPv4-mapped"/>
    <type name="StageDigests" primitiveType="int64" length="3" description="Order, risk, reply"/>
    <type name="NodeBytes" primitiveType="int8" length="12" description="By node index"/>
    <type name="NodeCounters" primitiveType="int32" length="12" description="By node index; cumulative per boot ID, and wrapping"/>
    <type name="NodeNonces" primitiveType="int32" length="12" description="By node index"/>
    <type name="Samples" primitiveType="int64" length="4" description="Newest first"/>
    <type name="BoundaryWords" primitiveType="int64" length="8" description="See BoundaryTable"/>
    <enum name="ReplicaState" encodingType="uint8">
      <validValue name="EMPTY">1</validValue>
      <validValue name="LOADING">2</validValue>
      <validValue name="CATCHING_UP">3</validValue>
      <validValue name="LIVE">4</validValue>
    </enum>
  </types>

  <!-- Client to sequencer. A client starts with a SessionProbe to all three members, and repeats it
       as a keep-alive and whenever it sees no progress. sessionId is the gateway ID; an operator
       sends 0 until it has a session. nonce is random per client and identifies its session. The
       counters let the leader measure the loss out of reply replicas. relay is 1 on the copy for a
       follower through which the client sends: that follower also relays the leader's answer. -->
  <sbe:message name="SessionProbe" id="1">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="receivedCounts" id="3" type="NodeCounters"/>
    <field name="lostCounts" id="4" type="NodeCounters"/>
    <field name="relay" id="5" type="int8"/>
    <!-- Whether the client has refused a request as overloaded since its previous probe: saturated
         if it was the excess over a partition that runs at full speed, and otherwise overloaded. -->
    <field name="overloaded" id="6" type="int8"/>
    <field name="saturated" id="7" type="int8"/>
  </sbe:message>

  <!-- A compare-and-set on the gateway's session number; idempotent by nonce. For an operator the
       leader selects a free session ID, and expectedSessionNumber only serves to discard old
       copies. The cluster only stores gatewayEpoch, by which a gateway's processes rank each other. -->
  <sbe:message name="OpenSession" id="2">
    <field name="expectedSessionNumber" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="gatewayEpoch" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="CloseSession" id="3">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="sessionNumber" id="2" type="int64"/>
  </sbe:message>

  <!-- Records in BatchLayout's framing follow, to the end of the message. Request numbers count
       from 0 in each session. Any member takes it; a follower forwards it to the leader. -->
  <sbe:message name="Requests" id="4">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="sessionNumber" id="2" type="int64"/>
    <field name="firstRequestNumber" id="3" type="int64"/>
    <field name="oldestUnanswered" id="4" type="int64"/>
  </sbe:message>

  <!-- Client to reply replica: send the released replies from firstRequestNumber again. -->
  <sbe:message name="ReplyNak" id="5">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="sessionNumber" id="2" type="int64"/>
    <field name="firstRequestNumber" id="3" type="int64"/>
  </sbe:message>

  <!-- Types from 10 are sent by nodes only. -->

  <!-- Sequencer to client: the answer to a probe or an open, and unsolicited on a gap in Requests,
       on Requests of a stale session, on a change of view, availability, lowDisk or trading day,
       and when half of the credit is used; not for each Requests. sessionNumber and nonce are those
       of the committed session: the client is open if nonce is its own, and fenced once
       sessionNumber exceeds its own. Only the leader's nextRequestNumber (the first that it lacks
       in this view) and requestLimit (the credit: send only numbers below it) count. The client
       sends again from nextRequestNumber in a higher view, and if gap is 1. To detect a lost tail it
       sends Requests without records. -->
  <!-- Two of these can share a datagram, which must fit the 548 bytes of the smallest IPv4 path. -->
  <sbe:message name="SessionStatus" id="10">
    <field name="view" id="1" type="int64"/>
    <field name="leaderReplicaIndex" id="2" type="int8"/>
    <field name="fromLeader" id="3" type="int8"/>
    <field name="available" id="4" type="int8"/>
    <field name="lowDisk" id="5" type="int8"/>
    <field name="gap" id="6" type="int8"/>
    <!-- The calendar and the settings are those at committedSequence. Days are epoch days, and 0
         in a new log. clusterTimeMicros is null while no two clocks agree. -->
    <field name="currentDay" id="7" type="uint16"/>
    <field name="latestDay" id="8" type="uint16"/>
    <field name="boundaries" id="9" type="BoundaryWords"/>
    <field name="daySequence" id="56" type="int64"/>
    <field name="endOfDayNumber" id="50" type="int32"/>
    <field name="endOfDayDay" id="53" type="uint16"/>
    <field name="endOfDaySequence" id="57" type="int64"/>
    <field name="endOfDayMicros" id="52" type="int64"/>
    <field name="clusterTimeMicros" id="51" type="int64" presence="optional"/>
    <field name="accountCount" id="54" type="uint32"/>
    <field name="openOrderLimit" id="55" type="uint32"/>
    <field name="maxUndatedIds" id="58" type="int64"/>
    <field name="sessionId" id="10" type="uint16"/>
    <field name="sessionNumber" id="11" type="int64"/>
    <field name="nonce" id="12" type="int64"/>
    <field name="gatewayEpoch" id="15" type="int64"/>
    <field name="nextRequestNumber" id="13" type="int64"/>
    <field name="requestLimit" id="14" type="int64"/>
    <!-- From the leader: the smoothed time from a stamp to its commit. It sizes the client's window. -->
    <field name="commitDelayMicros" id="16" type="uint32"/>
    <!-- From the leader: the messages of the session's holder in this view, wrapping. -->
    <field name="holderMessageCount" id="30" type="int32"/>
    <!-- From the leader, while the session is open: the address from which it was opened. -->
    <field name="holderHost" id="32" type="IpAddress"/>
    <field name="holderPort" id="33" type="uint16"/>
    <!-- From the leader: the time since the session was opened. The maximum if that is unknown. -->
    <field name="holderAgeNanos" id="34" type="int64"/>
    <field name="testCluster" id="31" type="int8"/>
    <!-- The fixed settings that the client must share. The count is that before any split, and 0
         until it is logged. -->
    <field name="partitionCount" id="35" type="uint16"/>
    <field name="datagramBytes" id="36" type="uint16"/>
    <!-- The last committed sequence number, and the session's first request that is not committed. -->
    <field name="committedSequence" id="40" type="int64"/>
    <field name="committedRequestNumber" id="41" type="int64"/>
    <!-- The version of the committed SiteMap. The upper half of view is a timeline's generation. -->
    <field name="siteMapVersion" id="42" type="int64"/>
    <!-- The version of the PartitionMap with the newest split in the committed log. -->
    <field name="mapVersion" id="43" type="uint16"/>
  </sbe:message>

  <!-- Reply replica to client. Reply runs follow, to the end of the message. The client releases a
       run once two replicas sent equal bytes in the same epoch, or one sent it with confirmed = 1,
       which states that another replica's ReplyProgress has shown an equal digest. -->
  <sbe:message name="Replies" id="11">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="sessionNumber" id="2" type="int64"/>
    <field name="epoch" id="3" type="int32"/>
    <field name="confirmed" id="4" type="int8"/>
    <!-- As in SessionStatus, through the last record that the sender has applied. -->
    <field name="mapVersion" id="5" type="uint16"/>
  </sbe:message>

  <!-- Between reply replicas, while rounds have many sessions. The sender has released the batch
       that ends at releasedSequence. It has sent the confirmed replies of its own share of the
       sessions, after deliveredStartSequence and through deliveredEndSequence. -->
  <sbe:message name="ReplyProgress" id="12">
    <field name="epoch" id="1" type="int32"/>
    <field name="releasedSequence" id="2" type="int64"/>
    <field name="digest" id="3" type="int64"/>
    <field name="deliveredStartSequence" id="4" type="int64"/>
    <field name="deliveredEndSequence" id="5" type="int64"/>
  </sbe:message>

  <!-- Replica to the sequencer group. EMPTY means that it cannot continue without a newer
       checkpoint. The samples are the input and output batch digests at the last applied index
       and at recent indexes that all replicas choose alike. checkpointIndex is its newest snapshot
       on disk. stateNonce is random, not 0, and changes whenever the replica discards its state. -->
  <sbe:message name="ReplicaReport" id="20">
    <field name="epoch" id="1" type="int32"/>
    <field name="state" id="2" type="ReplicaState"/>
    <field name="lowDisk" id="3" type="int8"/>
    <field name="appliedIndex" id="4" type="int64"/>
    <field name="sampleIndexes" id="6" type="Samples"/>
    <field name="sampleInputDigests" id="7" type="Samples"/>
    <field name="sampleOutputDigests" id="8" type="Samples"/>
    <field name="checkpointIndex" id="9" type="int64"/>
    <field name="checkpointInputDigest" id="10" type="int64"/>
    <field name="checkpointOutputDigest" id="11" type="int64"/>
    <field name="receivedCounts" id="12" type="NodeCounters"/>
    <field name="lostCounts" id="13" type="NodeCounters"/>
    <field name="stateNonce" id="14" type="int32"/>
    <!-- What it has memory for: open orders in a risk replica, undated IDs in an order replica. -->
    <field name="tableCapacity" id="50" type="int64"/>
    <!-- This process has written or read every file of the checkpoint at checkpointIndex. -->
    <field name="filesVerified" id="70" type="int8"/>
    <field name="maxVersion" id="80" type="uint8"/>
  </sbe:message>

  <!-- Sequencer to every replica: the committed state at commitIndex; the highest commitIndex is
       the newest. A new cluster starts in epoch 1. A replica without state loads the checkpoint at
       stableIndex (0: the initial state), and also keeps the one at fallbackIndex. ejectionCauses
       holds EjectionCause values. A replica discards its state if its entry in divergedNonces
       equals its stateNonce. -->
  <sbe:message name="ClusterState" id="21">
    <field name="view" id="1" type="int64"/>
    <field name="commitIndex" id="2" type="int64"/>
    <field name="available" id="3" type="int8"/>
    <field name="epoch" id="4" type="int32"/>
    <field name="stableIndex" id="5" type="int64"/>
    <field name="stableDigests" id="6" type="StageDigests"/>
    <field name="ejectionCauses" id="7" type="NodeBytes"/>
    <field name="stableLogDigest" id="8" type="int64"/>
    <field name="divergedNonces" id="9" type="NodeNonces"/>
    <field name="fallbackIndex" id="10" type="int64"/>
    <field name="lastSequence" id="11" type="int64"/>
    <!-- The newest checkpoint in the log if two order replicas hold it, and otherwise 0. -->
    <field name="orderCheckpointIndex" id="12" type="int64"/>
    <field name="orderCheckpointInputDigest" id="13" type="int64"/>
    <field name="orderCheckpointOutputDigest" id="14" type="int64"/>
    <!-- The newest checkpoint in the log. No earlier one can still become stable. -->
    <field name="checkpointIndex" id="15" type="int64"/>
    <!-- 1 while another site answers the clients. The epoch can then rise without a log entry. -->
    <field name="standby" id="16" type="int8"/>
  </sbe:message>

  <!-- Sequencer to the other sequencers. checkpointIndex is its newest snapshot on disk. Bit i of
       reachableNodes is set if it has recently received a report from the node with index i. -->
  <sbe:message name="SequencerReport" id="22">
    <field name="recovering" id="1" type="int8"/>
    <field name="lowDisk" id="2" type="int8"/>
    <field name="reachableNodes" id="3" type="uint16"/>
    <field name="commitIndex" id="4" type="int64"/>
    <field name="checkpointIndex" id="5" type="int64"/>
    <field name="receivedCounts" id="6" type="NodeCounters"/>
    <field name="lostCounts" id="7" type="NodeCounters"/>
    <field name="epochMicros" id="50" type="int64"/>
    <!-- Its audit record has every row through the stable checkpoint that a peer can supply. -->
    <field name="holdsAuditRecord" id="60" type="int8"/>
    <field name="maxVersion" id="80" type="uint8"/>
  </sbe:message>

  <!-- Leader to an ejected replica, every 20 ms while requests queue: slow your recovery down. -->
  <sbe:message name="Congestion" id="28"/>

  <!-- Between nodes: one datagram for the loss counters. The receiver sends answerCount back. -->
  <sbe:message name="LossProbe" id="29">
    <field name="answerCount" id="1" type="uint8"/>
  </sbe:message>

  <!-- Between sequencers: a client's message on its way to the leader, or the leader's
       SessionStatus on its way back. A message of innerType follows, to the end of this one. -->
  <sbe:message name="Relayed" id="23">
    <field name="innerType" id="1" type="uint8"/>
    <field name="principal" id="2" type="uint16"/>
    <field name="address" id="3" type="IpAddress"/>
    <field name="port" id="4" type="uint16"/>
    <field name="keyIssue" id="5" type="uint8"/>
  </sbe:message>

  <!-- Order replica to sequencers: the session's requests cause too many file reads. -->
  <sbe:message name="ReadOverrun" id="70">
    <field name="sessionId" id="1" type="uint16"/>
  </sbe:message>

  <!-- Leader to order replicas. Records follow that are not stamped yet. -->
  <sbe:message name="PrefetchRequests" id="71">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="sessionNumber" id="2" type="int64"/>
    <field name="firstRequestNumber" id="3" type="int64"/>
  </sbe:message>

  <!-- Order replica to leader: the files for a PrefetchRequests are in the page cache. -->
  <sbe:message name="PrefetchDone" id="72">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="sessionNumber" id="2" type="int64"/>
    <field name="endRequestNumber" id="3" type="int64"/>
    <field name="costPerRequestNs" id="4" type="int32"/>
  </sbe:message>
</sbe:messageSchema>
