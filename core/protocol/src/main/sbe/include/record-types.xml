<?xml version="1.0" encoding="UTF-8"?>
<types>
  <composite name="messageHeader" description="Required by SBE; never encoded">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="templateId" primitiveType="uint16"/>
    <type name="schemaId" primitiveType="uint16"/>
    <type name="version" primitiveType="uint16"/>
  </composite>
  <composite name="Ascii">
    <type name="length" primitiveType="uint8"/>
    <type name="varData" primitiveType="uint8" length="0" characterEncoding="US-ASCII"/>
  </composite>
  <composite name="Utf8">
    <type name="length" primitiveType="uint8"/>
    <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
  </composite>
  <type name="IpAddress" primitiveType="uint8" length="16" description="IPv6, or IPv4-mapped"/>
  <type name="StageDigests" primitiveType="int64" length="3" description="Order, risk, reply"/>
  <enum name="Side" encodingType="uint8">
    <validValue name="BUY">1</validValue>
    <validValue name="SELL">2</validValue>
    <validValue name="SELL_SHORT">3</validValue>
  </enum>
  <enum name="InstrumentStatus" encodingType="uint8">
    <validValue name="ACTIVE">0</validValue>
    <validValue name="RESTRICTED">1</validValue>
    <validValue name="HALTED">2</validValue>
  </enum>
  <enum name="OrderCapacity" encodingType="uint8">
    <validValue name="UNSPECIFIED">0</validValue>
    <validValue name="AGENCY">1</validValue>
    <validValue name="PRINCIPAL">2</validValue>
    <validValue name="RISKLESS_PRINCIPAL">3</validValue>
    <validValue name="PROPRIETARY">4</validValue>
    <validValue name="INDIVIDUAL">5</validValue>
    <validValue name="AGENT_FOR_MEMBER">6</validValue>
  </enum>
  <enum name="KillScope" encodingType="uint8">
    <validValue name="FIRM">1</validValue>
    <validValue name="GATEWAY">2</validValue>
    <validValue name="ACCOUNT">3</validValue>
    <validValue name="CLIENT">4</validValue>
    <validValue name="GROUP" description="Only in a ControlState: it has no kill switch">5</validValue>
  </enum>
  <enum name="EjectionCause" encodingType="uint8">
    <validValue name="NONE">0</validValue>
    <validValue name="SILENCE">1</validValue>
    <validValue name="LAG">2</validValue>
    <validValue name="DIGEST_MISMATCH">3</validValue>
    <validValue name="INBOUND_LOSS">4</validValue>
    <validValue name="OUTBOUND_LOSS">5</validValue>
  </enum>
</types>
