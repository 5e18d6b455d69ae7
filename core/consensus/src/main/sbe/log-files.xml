<?xml version="1.0" encoding="UTF-8"?>
<!-- The records on disk. A change of layout requires a new DiskEnvelope.VERSION. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    package="dev.orderpipe.consensus.store.codec" id="41" version="0" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader" description="Required by SBE; never encoded">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="Incarnations" primitiveType="int64" length="3" description="By slot"/>
  </types>

  <!-- Begins one synchronous write. Its entries replace everything after previousIndex. -->
  <sbe:message name="FrameHeader" id="1">
    <field name="segmentNumber" id="1" type="int64"/>
    <field name="segmentOffset" id="2" type="int32"/>
    <field name="entryBytes" id="3" type="int32"/>
    <field name="frameNumber" id="4" type="int64"/>
    <field name="durableFrameNumber" id="5" type="int64"/>
    <field name="previousChecksum" id="6" type="int64"/>
    <field name="previousIndex" id="7" type="int64"/>
    <field name="previousDigest" id="8" type="int64"/>
    <field name="lastIndex" id="9" type="int64"/>
    <field name="lastDigest" id="10" type="int64"/>
    <field name="commitIndex" id="11" type="int64"/>
  </sbe:message>

  <!-- The payload follows. Entries have this layout in memory and on the wire too. -->
  <sbe:message name="EntryHeader" id="2">
    <field name="index" id="1" type="int64"/>
    <field name="view" id="2" type="int64"/>
    <field name="digest" id="3" type="int64"/>
    <field name="payloadLength" id="4" type="int32"/>
  </sbe:message>

  <sbe:message name="Vote" id="3">
    <field name="diskId" id="1" type="int64"/>
    <field name="revision" id="2" type="int64"/>
    <field name="view" id="3" type="int64"/>
    <field name="logView" id="4" type="int64"/>
    <field name="durableFrameNumber" id="5" type="int64"/>
    <field name="lostLogView" id="6" type="int64"/>
    <field name="lostIndex" id="7" type="int64"/>
    <field name="incarnations" id="8" type="Incarnations"/>
  </sbe:message>

  <sbe:message name="Proof" id="4">
    <field name="diskId" id="1" type="int64"/>
    <field name="voteRevision" id="2" type="int64"/>
    <field name="durableFrameNumber" id="3" type="int64"/>
    <field name="logView" id="4" type="int64"/>
    <field name="durableIndex" id="5" type="int64"/>
  </sbe:message>

  <!-- A position from which the log can be read. A snapshot follows. -->
  <sbe:message name="Base" id="5">
    <field name="segmentNumber" id="1" type="int64"/>
    <field name="segmentOffset" id="2" type="int32"/>
    <field name="frameNumber" id="3" type="int64"/>
    <field name="checksum" id="4" type="int64"/>
    <field name="index" id="5" type="int64"/>
    <field name="digest" id="6" type="int64"/>
  </sbe:message>

  <!-- The state follows. -->
  <sbe:message name="SnapshotHeader" id="6">
    <field name="index" id="1" type="int64"/>
    <field name="digest" id="2" type="int64"/>
  </sbe:message>

  <!-- Adjacent frames. Their start follows, in the layout of Base. One record holds many extents. -->
  <sbe:message name="Extent" id="7">
    <field name="endOffset" id="1" type="int32"/>
    <field name="lastIndex" id="2" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
