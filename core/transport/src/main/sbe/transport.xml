<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
                   package="dev.orderpipe.protocol.transport.codec"
                   id="9" version="0" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader" description="Required by SBE, but never transmitted">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="IpAddress" primitiveType="uint8" length="16"/>
    <enum name="TagAlgorithm" encodingType="uint8">
      <validValue name="HMAC">0</validValue>
      <validValue name="GMAC">1</validValue>
    </enum>
  </types>

  <sbe:message name="Envelope" id="90" description="Starts every packet and bulk message">
    <field name="formatVersion" id="1" type="uint8" description="Of this layout. Always the first byte"/>
    <field name="version" id="21" type="uint8" description="Of the messages; see ActiveVersion"/>
    <field name="keyId" id="22" type="uint8" description="The lowest byte of the key's generation"/>
    <field name="keyIssue" id="23" type="uint8" description="See KeyTable"/>
    <field name="clusterId" id="2" type="int64"/>
    <field name="partition" id="3" type="uint16"/>
    <field name="source" id="4" type="uint16" description="An endpoint: a node or a client"/>
    <field name="destination" id="5" type="uint16" description="A node, a group or a client"/>
    <field name="slotTableVersion" id="6" type="int32"/>
    <field name="bootId" id="7" type="int64" description="Random at each start of the source"/>
    <field name="counter" id="8" type="int64" description="From 1, per boot ID and destination"/>
    <field name="tagAlgorithm" id="10" type="TagAlgorithm"/>
    <!-- If not 0, the client endpoint stands for its gateway and this many consecutive ones. -->
    <field name="extraGatewayCount" id="20" type="uint8"/>
  </sbe:message>

  <sbe:message name="Frame" id="91" description="Precedes each message body in a datagram">
    <field name="messageType" id="1" type="uint8"/>
    <field name="bodyLength" id="2" type="uint16"/>
  </sbe:message>

  <!-- The body of ADDRESS_CHALLENGE and of ADDRESS_PROOF. The messages of the challenged datagram
       follow, if they fit. -->
  <sbe:message name="Challenge" id="93">
    <field name="clientBootId" id="1" type="int64"/>
    <field name="nodeBootId" id="2" type="int64"/>
    <field name="serial" id="3" type="int64" description="From 1, per boot of the node"/>
    <field name="address" id="4" type="IpAddress"/>
    <field name="port" id="5" type="uint16"/>
  </sbe:message>

  <!-- Starts a datagram that holds part of a packet between nodes. The packet's tag covers the
       assembled bytes, so nothing is authentic before the last part has arrived. -->
  <sbe:message name="Fragment" id="92">
    <field name="format" id="1" type="int8" description="Differs from every formatVersion"/>
    <field name="clusterId" id="2" type="int64"/>
    <field name="packetId" id="4" type="int64" description="The last 8 bytes of the packet's tag"/>
    <field name="packetLength" id="5" type="uint16"/>
    <field name="startOffset" id="6" type="uint16"/>
  </sbe:message>
</sbe:messageSchema>
