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
    <enum name="TagAlgorithm" encodingType="uint8">
      <validValue name="HMAC">0</validValue>
      <validValue name="GMAC">1</validValue>
    </enum>
  </types>

  <sbe:message name="Envelope" id="90" description="Starts every datagram and bulk message">
    <field name="formatVersion" id="1" type="uint8" description="The first byte in every version"/>
    <field name="clusterId" id="2" type="int64"/>
    <field name="partition" id="3" type="uint16"/>
    <field name="source" id="4" type="uint16" description="An endpoint: a node or a client"/>
    <field name="destination" id="5" type="uint16" description="A node, a group or a client"/>
    <field name="slotTableVersion" id="6" type="int32"/>
    <field name="bootId" id="7" type="int64" description="Random at each start of the source"/>
    <field name="counter" id="8" type="int64" description="From 1, per boot ID and destination"/>
    <!-- If not 0, a partial tag precedes the tag. It covers the envelope and the messages, except
         this many bytes behind the envelope. -->
    <field name="skippableLength" id="9" type="uint16"/>
    <field name="tagAlgorithm" id="10" type="TagAlgorithm" description="Of the last tag"/>
    <!-- If not 0, the client endpoint stands for its gateway and this many consecutive ones. -->
    <field name="extraGatewayCount" id="20" type="uint8"/>
  </sbe:message>

  <sbe:message name="Frame" id="91" description="Precedes each message body in a datagram">
    <field name="messageType" id="1" type="uint8"/>
    <field name="bodyLength" id="2" type="uint16"/>
  </sbe:message>

  <!-- Part of a Zstandard-compressed block of framed messages follows, to the end of this message. -->
  <sbe:message name="Fragment" id="99">
    <field name="totalLength" id="1" type="uint16" description="Of the compressed block"/>
    <field name="startOffset" id="2" type="uint16"/>
  </sbe:message>

  <!-- Precedes the fragments of a block. The framed messages of that block follow, each truncated to
       its header, so that a receiver that has all of them need not expand the block. -->
  <sbe:message name="BlockSummary" id="98"/>
</sbe:messageSchema>
