<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    xmlns:xi="http://www.w3.org/2001/XInclude"
    package="dev.orderpipe.protocol.record" id="1" version="0" byteOrder="littleEndian">
  <xi:include href="include/record-types.xml"/>

  <!-- Framing; see BatchLayout. -->
  <sbe:message name="BatchHeader" id="200">
    <field name="firstSequence" id="1" type="int64"/>
    <field name="timestampMicros" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="RunHeader" id="201">
    <field name="firstRequestNumber" id="1" type="int64"/>
    <field name="sessionId" id="2" type="uint16"/>
    <field name="recordCount" id="3" type="uint16"/>
    <field name="unansweredCount" id="4" type="uint16"/>
  </sbe:message>
</sbe:messageSchema>
