<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    package="dev.orderpipe.protocol.witness" id="11" version="0" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader" description="Required by SBE; never encoded">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
  </types>

  <!-- Sequencer to every replica, before it becomes active in a view. A serving leader also sends
       it to a stale witness, with that witness's staleToken and the last committed entry. -->
  <sbe:message name="WitnessRequest" id="47">
    <field name="nonce" id="1" type="int64"/>
    <field name="staleToken" id="2" type="int64"/>
    <field name="commitIndex" id="3" type="int64"/>
    <field name="commitDigest" id="4" type="int64"/>
  </sbe:message>

  <!-- The newest log entry from which the replica has received a batch, or 0. It is also sent
       periodically, with a nonce of 0. -->
  <sbe:message name="WitnessResponse" id="48">
    <field name="nonce" id="1" type="int64"/>
    <field name="logIndex" id="2" type="int64"/>
    <field name="logDigest" id="3" type="int64"/>
    <field name="staleToken" id="4" type="int64"
        description="Not 0 if the replica may have forgotten later entries"/>
    <field name="epochMicros" id="5" type="int64"/>
    <field name="superseded" id="6" type="int8"
        description="1 if later entries followed this one after a silence. staleToken is then logIndex, which the leader returns"/>
    <field name="speculativeIndex" id="7" type="int64"
        description="The newest received entry if it follows logIndex, and so may be uncommitted; otherwise 0"/>
    <field name="speculativeDigest" id="8" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
