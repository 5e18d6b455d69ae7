<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    package="dev.orderpipe.consensus.codec" id="40" version="0" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader" description="Required by SBE; never encoded">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="Incarnations" primitiveType="int64" length="3" description="By slot"/>
    <type name="MicrosByReplica" primitiveType="int32" length="3" description="By slot"/>
    <enum name="Phase" encodingType="uint8">
      <validValue name="HANDSHAKE">0</validValue>
      <validValue name="VIEW_CHANGE">1</validValue>
      <validValue name="CATCHING_UP">2</validValue>
      <validValue name="ACTIVE">3</validValue>
    </enum>
    <set name="StatusFlags" encodingType="uint16">
      <choice name="proven">0</choice>
      <choice name="suspecting">1</choice>
      <choice name="diskStalled">2</choice>
      <choice name="replaying">3</choice>
      <choice name="warmingUp">4</choice>
      <choice name="restarted">7</choice>
      <choice name="slow">6</choice>
      <choice name="recentlySlow">5</choice>
      <choice name="isolated">8</choice>
      <choice name="trusted">9</choice>
    </set>
  </types>

  <!-- The sender's whole protocol state: heartbeat, mark, suspicion, vote and start of a view in
       one. The newest status replaces all earlier ones. -->
  <sbe:message name="Status" id="40">
    <field name="statusNumber" id="1" type="int64"/>
    <field name="incarnations" id="2" type="Incarnations"/>
    <field name="view" id="3" type="int64"/>
    <field name="logView" id="4" type="int64"/>
    <field name="lastIndex" id="5" type="int64"/>
    <field name="lastDigest" id="6" type="int64"/>
    <field name="durableIndex" id="7" type="int64"/>
    <field name="durableDigest" id="8" type="int64"/>
    <field name="commitIndex" id="9" type="int64"/>
    <field name="firstCachedIndex" id="10" type="int64"/>
    <field name="baseIndex" id="18" type="int64" description="The log on disk starts after it"/>
    <field name="lastBufferedIndex" id="11" type="int64"/>
    <field name="lostLogView" id="12" type="int64"/>
    <field name="lostIndex" id="13" type="int64"/>
    <field name="heartbeatIntervalNs" id="14" type="int32"/>
    <field name="phase" id="15" type="Phase"/>
    <field name="flags" id="16" type="StatusFlags"/>
    <field name="responsiveReplicas" id="17" type="uint8" description="One bit per slot"/>
    <!-- Wrapping monotonic times. An echo is that peer's latest sendTimeMicros, plus the time for
         which the sender has held it. -->
    <field name="sendTimeMicros" id="30" type="int32"/>
    <field name="echoTimesMicros" id="31" type="MicrosByReplica"/>
    <!-- The means of the last window, or 0 without a sample. -->
    <field name="roundTripsMicros" id="32" type="MicrosByReplica"/>
    <field name="syncMicros" id="33" type="int32"/>
  </sbe:message>

  <!-- One encoded entry follows. view is the sender's, not the one that stamped the entry. -->
  <sbe:message name="Replicate" id="41">
    <field name="view" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="RepairRequest" id="42">
    <field name="view" id="1" type="int64"/>
    <field name="firstIndex" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
  </sbe:message>

  <!-- Follows the entries that answer a RepairRequest. -->
  <sbe:message name="RepairEnd" id="43">
    <field name="view" id="1" type="int64"/>
    <field name="firstIndex" id="2" type="int64"/>
    <field name="entryCount" id="3" type="int32"/>
  </sbe:message>

  <sbe:message name="RecoveryRequest" id="44">
    <field name="nonce" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="RecoveryResponse" id="45">
    <field name="nonce" id="1" type="int64"/>
    <field name="knownIncarnation" id="2" type="int64"/>
  </sbe:message>

  <!-- A bulk request for committed entries. -->
  <sbe:message name="TransferRequest" id="46">
    <field name="firstIndex" id="1" type="int64"/>
    <field name="maxIndex" id="2" type="int64"/>
    <field name="minResumeIndex" id="3" type="int64"/>
    <field name="skippedChunks" id="4" type="uint8"/>
  </sbe:message>
</sbe:messageSchema>
