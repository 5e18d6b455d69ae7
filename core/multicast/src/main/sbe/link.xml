<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
                   package="dev.orderpipe.multicast.codec"
                   id="3" version="0" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader" description="Required by SBE, but never transmitted">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="MarksByReplica" primitiveType="int64" length="3"/>
    <type name="Bitmap" primitiveType="int64" length="4"/>
  </types>

  <!-- The payload follows, to the end of the message. -->
  <sbe:message name="Batch" id="30">
    <field name="epoch" id="1" type="int64"/>
    <field name="batchIndex" id="2" type="int64"/>
    <field name="inputDigest" id="3" type="int64"/>
    <field name="stageDigest" id="4" type="int64"/>
    <field name="digest" id="5" type="int64"/>
    <field name="logDigest" id="6" type="int64" description="Of the log entry at batchIndex"/>
    <field name="commitIndex" id="7" type="int64"
        description="The last entry that was committed when the sequencer emitted this one; at most batchIndex"/>
    <field name="commitDigest" id="8" type="int64" description="Of the log entry at commitIndex"/>
  </sbe:message>

  <!-- Follows each series of batches, and is the heartbeat. The sender has published through
       highestIndex, with this digest there, and can send the batches from oldestIndex again. -->
  <sbe:message name="Marks" id="31">
    <field name="epoch" id="1" type="int64"/>
    <field name="oldestIndex" id="2" type="int64"/>
    <field name="highestIndex" id="3" type="int64"/>
    <field name="digest" id="4" type="int64"/>
    <field name="upstreamMarks" id="5" type="MarksByReplica"/>
  </sbe:message>

  <!-- Bit i of missing requests the batch firstIndex + i. -->
  <sbe:message name="Nak" id="32">
    <field name="epoch" id="1" type="int64"/>
    <field name="firstIndex" id="2" type="int64"/>
    <field name="missing" id="3" type="Bitmap"/>
  </sbe:message>

  <!-- Follows the batches that answer a Nak, so that the next Nak need not wait for a timeout. -->
  <sbe:message name="RepairEnd" id="33">
    <field name="firstIndex" id="1" type="int64"/>
  </sbe:message>

  <!-- From a receiver that lacks a committed batch or its confirmation: send Marks now. -->
  <sbe:message name="MarksRequest" id="34"/>

  <!-- From a receiver whose source lags: send every batch without deferral for this long. -->
  <sbe:message name="Subscribe" id="35">
    <field name="durationNs" id="1" type="int32"/>
  </sbe:message>

  <!-- From a sequencer that has emitted entries before their commit, to a reply replica. The
       int64 digests of the entries before commitIndex follow in descending order, to the end of the message. -->
  <sbe:message name="Commit" id="36">
    <field name="commitIndex" id="1" type="int64"/>
    <field name="commitDigest" id="2" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
