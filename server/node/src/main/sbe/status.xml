<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    package="dev.orderpipe.node.status.codec" id="8" version="0" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader" description="Required by SBE; never encoded">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="Utf8">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
  </types>

  <!-- Operator to node. The answers repeat the nonce, which is random per query. -->
  <sbe:message name="StatusRequest" id="80">
    <field name="nonce" id="1" type="int64"/>
    <field name="includeMetrics" id="2" type="int8"/>
    <field name="longCyclePeriodMs" id="3" type="int64" description="0 requests none"/>
    <field name="restartStep" id="4" type="int8" description="See RestartStep"/>
  </sbe:message>

  <!-- The answer is one StatusResponse, and the Metric and Delay messages that it counts. -->
  <sbe:message name="StatusResponse" id="85">
    <field name="nonce" id="1" type="int64"/>
    <field name="pid" id="2" type="int64"/>
    <field name="metricCount" id="3" type="int32"/>
    <field name="delayCount" id="23" type="int32"/>
    <field name="caughtUp" id="4" type="int8"/>
    <field name="leader" id="5" type="int8"/>
    <field name="available" id="6" type="int8"/>
    <field name="view" id="7" type="int64"/>
    <field name="epoch" id="8" type="int32"/>
    <field name="appliedSequence" id="9" type="int64"/>
    <field name="tradingDay" id="17" type="int32" description="yyyymmdd; 0 if unknown"/>
    <field name="tradingDaySequence" id="18" type="int64"/>
    <field name="endOfDaySequence" id="24" type="int64"/>
    <field name="lowDisk" id="19" type="int8"/>
    <field name="stalled" id="20" type="int8"/>
    <group name="digests" id="10">
      <field name="sequence" id="11" type="int64"/>
      <field name="digest" id="12" type="int64"/>
    </group>
    <group name="ejections" id="13">
      <field name="nodeIndex" id="14" type="int8"/>
      <data name="cause" id="15" type="Utf8"/>
    </group>
    <data name="detail" id="16" type="Utf8"/>
    <data name="cause" id="21" type="Utf8"/>
    <data name="warning" id="22" type="Utf8"/>
  </sbe:message>
  <sbe:message name="Metric" id="86">
    <field name="nonce" id="1" type="int64"/>
    <field name="value" id="2" type="int64"/>
    <data name="name" id="3" type="Utf8"/>
  </sbe:message>
  <sbe:message name="Delay" id="87">
    <field name="nonce" id="1" type="int64"/>
    <field name="endMicros" id="2" type="int64"/>
    <field name="durationMicros" id="3" type="int32"/>
    <field name="occurrences" id="4" type="int32"/>
    <data name="cause" id="5" type="Utf8"/>
  </sbe:message>
</sbe:messageSchema>
