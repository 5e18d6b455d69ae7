<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    package="dev.orderpipe.feed.message" id="9" version="0" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader" description="Required by SBE; never encoded">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="GroupAddresses" primitiveType="uint8" length="48" description="By slot; IPv6, or IPv4-mapped"/>
    <type name="GroupPorts" primitiveType="uint16" length="3" description="By slot"/>
    <enum name="FetchStatus" encodingType="uint8">
      <validValue name="FOUND" description="Blocks follow; the first holds the sequence number">1</validValue>
      <validValue name="NOT_DECIDED" description="The sequencer is up to date, and lacks it">2</validValue>
      <validValue name="BEHIND" description="The sequencer cannot tell whether it is decided">3</validValue>
      <validValue name="ABSENT" description="Its record lacks it, and resumes at nextSequence">4</validValue>
      <validValue name="OTHER_HISTORY" description="Its record contradicts a gateway's digest">5</validValue>
    </enum>
  </types>

  <!-- Sequencer to reply replica: send up to creditBytes of chunks, none before chunkKey. With
       resend = 1 the replica returns to chunkKey. Its bursts are deferralMs apart. The
       sequencer's audit record is durable through durableIndex. -->
  <sbe:message name="DecisionRequest" id="26">
    <field name="chunkKey" id="1" type="int64"/>
    <field name="creditBytes" id="2" type="int32"/>
    <field name="resend" id="3" type="int8"/>
    <field name="deferralMs" id="4" type="int8"/>
    <field name="durableIndex" id="5" type="int64"/>
  </sbe:message>

  <!-- Reply replica to sequencer. Consecutive chunks from chunkKey follow, to the end of the
       message. The replica holds the decisions of the batches from firstIndex on, and has
       released those through releasedIndex. stateNonce changes whenever it loads a state.
       halfFull is 1 if the decisions that fewer than two records hold fill half of its memory for
       them. -->
  <sbe:message name="Decisions" id="27">
    <field name="stateNonce" id="1" type="int64"/>
    <field name="firstIndex" id="2" type="int64"/>
    <field name="releasedIndex" id="3" type="int64"/>
    <field name="chunkKey" id="4" type="int64"/>
    <field name="halfFull" id="5" type="int8"/>
  </sbe:message>

  <!-- Precedes a part of one batch's decisions. digest is the reply stage's output digest. -->
  <sbe:message name="ChunkHeader" id="200">
    <field name="digest" id="1" type="int64"/>
    <field name="decisionBytes" id="2" type="uint16"/>
    <field name="endsBatch" id="3" type="int8"/>
  </sbe:message>

  <!-- Precedes a log entry's payload and its decisions. tradingDay is the day before the entry. -->
  <sbe:message name="DecidedEntryHeader" id="201">
    <field name="index" id="1" type="int64"/>
    <field name="view" id="2" type="int64"/>
    <field name="digest" id="3" type="int64"/>
    <field name="tradingDay" id="4" type="int32"/>
    <field name="recordCount" id="5" type="int32"/>
    <field name="payloadBytes" id="6" type="int32"/>
    <field name="decisionBytes" id="7" type="int32"/>
  </sbe:message>

  <!-- Precedes consecutive entries, which are one Zstandard frame if compressed is 1. Checksums
       are CRC-32C. tradingDay and timestampMicros are those of the first entry. -->
  <sbe:message name="RecordBlockHeader" id="202">
    <field name="headerChecksum" id="1" type="int32"/>
    <field name="formatVersion" id="2" type="uint16"/>
    <field name="compressed" id="3" type="int8"/>
    <field name="bodyChecksum" id="4" type="int32"/>
    <field name="bodyBytes" id="5" type="int32"/>
    <field name="entryBytes" id="6" type="int32"/>
    <field name="tradingDay" id="7" type="int32"/>
    <field name="timestampMicros" id="8" type="int64"/>
    <field name="firstSequence" id="9" type="int64"/>
    <field name="lastSequence" id="10" type="int64"/>
    <field name="lastIndex" id="11" type="int64"/>
    <field name="lastDigest" id="12" type="int64"/>
  </sbe:message>

  <!-- Subscriber to sequencer, over TCP. subscriberId is random. A sequencer accepts each ticket
       once, and then the next higher one. With ticket 0, the answer's body is only a new ticket.
       redundant is 1 if the subscriber also asks another sequencer for the same entries.
       A gateway appends the digest of the entry before sequence, or 0, and an OrderFilter. Its
       answers have the matches of a MatchWriter instead of blocks. -->
  <sbe:message name="FetchRequest" id="203">
    <field name="subscriberId" id="1" type="int64"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="maxWaitMs" id="3" type="uint16"/>
    <field name="ticket" id="4" type="int64"/>
    <field name="redundant" id="5" type="int8"/>
    <!-- Unless 0, the answer ends soon after this sequence number, and may be longer than usual. -->
    <field name="lastSequence" id="6" type="int64"/>
    <!-- With 1 and ticket 0, the answer's body is a SplitList instead of a ticket. -->
    <field name="listsSplits" id="20" type="int8"/>
  </sbe:message>

  <!-- With FOUND and without a wait, nextSequence is the start of the record's next gap, or 0.
       With NOT_DECIDED, it is lastSequence + 1 if the sequencer's log had no later committed record
       when the request arrived, and 0 if that is unknown.
       lastSequence is the sequencer's newest confirmed decision. The addresses are the sequencers'
       in the slot table of slotTableVersion. -->
  <sbe:message name="FetchResponse" id="204">
    <field name="status" id="1" type="FetchStatus"/>
    <field name="nextSequence" id="2" type="int64"/>
    <field name="lastSequence" id="3" type="int64"/>
    <field name="slotTableVersion" id="4" type="int32"/>
    <field name="addresses" id="5" type="GroupAddresses"/>
    <field name="ports" id="6" type="GroupPorts"/>
    <!-- By the newest SiteMap that the sequencer knows. otherPorts are 0 without another site. -->
    <field name="siteId" id="7" type="int64"/>
    <field name="timelineId" id="8" type="int64"/>
    <field name="standby" id="9" type="int8"/>
    <field name="otherAddresses" id="10" type="GroupAddresses"/>
    <field name="otherPorts" id="11" type="GroupPorts"/>
  </sbe:message>
</sbe:messageSchema>
