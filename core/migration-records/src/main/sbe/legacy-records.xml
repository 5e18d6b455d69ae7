<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    package="dev.orderpipe.migration.record" id="1" version="0" byteOrder="littleEndian">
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
    </enum>
    <enum name="KillScope" encodingType="uint8">
      <validValue name="FIRM">1</validValue>
      <validValue name="GATEWAY">2</validValue>
      <validValue name="ACCOUNT">3</validValue>
      <validValue name="CLIENT">4</validValue>
    </enum>
  </types>

  <!-- Starts the replies that a reply replica sends for a run. digest is the stage's
       state hash at the last of them, and runLength includes this header. -->
  <sbe:message name="ReplyRun" id="202">
    <field name="firstRequestNumber" id="1" type="int64"/>
    <field name="firstSequence" id="2" type="int64"/>
    <field name="digest" id="3" type="int64"/>
    <field name="replyCount" id="4" type="uint16"/>
    <field name="runLength" id="5" type="uint16"/>
  </sbe:message>

  <!-- Any client's requests. LegacyRecordType says who may send
       which record. Trading days count from 1. LegacyRequestReader describes the flag in tradingDay and
       the optional fields that follow the last ID. -->
  <sbe:message name="Order" id="1">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <field name="side" id="3" type="Side"/>
    <field name="symbol" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <data name="id" id="7" type="Ascii"/>
  </sbe:message>
  <sbe:message name="Cancel" id="2">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <data name="id" id="3" type="Ascii"/>
    <data name="orderId" id="4" type="Ascii"/>
  </sbe:message>
  <sbe:message name="Deposit" id="3">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <field name="amount" id="3" type="int64"/>
    <data name="id" id="4" type="Ascii"/>
  </sbe:message>

  <!-- The order stage copies it, and the risk stage emits AccountState or UNKNOWN_ACCOUNT. -->
  <sbe:message name="AccountQuery" id="4">
    <field name="account" id="1" type="int64"/>
  </sbe:message>

  <!-- The order stage emits Retry or NOT_FOUND. It inserts nothing. -->
  <sbe:message name="DecisionQuery" id="5">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <data name="id" id="3" type="Ascii"/>
  </sbe:message>

  <sbe:message name="Withdrawal" id="6">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <field name="amount" id="3" type="int64"/>
    <data name="id" id="4" type="Ascii"/>
  </sbe:message>

  <!-- orderDay is the trading day of the order, or 0 for that of the fill. -->
  <sbe:message name="Fill" id="7">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <field name="quantity" id="3" type="int64"/>
    <field name="price" id="4" type="int64"/>
    <field name="orderDay" id="5" type="int32"/>
    <data name="id" id="6" type="Ascii"/>
    <data name="orderId" id="7" type="Ascii"/>
  </sbe:message>
  <sbe:message name="Settlement" id="8">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <field name="amount" id="3" type="int64"/>
    <data name="id" id="4" type="Ascii"/>
  </sbe:message>
  <sbe:message name="MassCancel" id="9">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <data name="id" id="3" type="Ascii"/>
  </sbe:message>

  <!-- id is the order's. The order stage emits OrderLookup or NOT_FOUND. -->
  <sbe:message name="OrderStatusQuery" id="13">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="account" id="2" type="int64"/>
    <data name="id" id="3" type="Ascii"/>
  </sbe:message>

  <!-- Operator commands. The order stage copies a valid one. -->

  <!-- Closes tradingDay if it is the current day. Otherwise the order stage emits DAY_CLOSED for an
       earlier day and MALFORMED for a later one, so later stages see only those that take effect.
       The sequencer's own session sends it on schedule. -->
  <sbe:message name="EndOfDay" id="10">
    <field name="tradingDay" id="1" type="int32"/>
    <data name="operator" id="2" type="Utf8"/>
    <data name="cause" id="3" type="Utf8"/>
  </sbe:message>

  <!-- target is the account, the gateway ID, or else 0. engaged = 0 releases the switch. With the
       scope CLIENT a name follows; see KillSwitchClient. -->
  <sbe:message name="KillSwitch" id="11">
    <field name="scope" id="1" type="KillScope"/>
    <field name="target" id="2" type="int64"/>
    <field name="engaged" id="3" type="int8"/>
    <data name="operator" id="4" type="Utf8"/>
    <data name="cause" id="5" type="Utf8"/>
  </sbe:message>

  <!-- account 0 is the firm default. A maximum of 0 is not set. -->
  <sbe:message name="OrderLimit" id="12">
    <field name="account" id="1" type="int64"/>
    <field name="maxQuantity" id="2" type="int64"/>
    <field name="maxValue" id="3" type="int64"/>
    <data name="operator" id="4" type="Utf8"/>
    <data name="cause" id="5" type="Utf8"/>
  </sbe:message>

  <!-- The risk stage emits the first ControlState from cursor on, or NOT_FOUND. -->
  <sbe:message name="ControlQuery" id="14">
    <field name="cursor" id="1" type="int64"/>
  </sbe:message>

  <!-- Raises the numbers of accounts and gateways, and sets the ceiling of the open-order limit. A
       value of 0 changes nothing, and neither does a lower number of accounts. -->
  <sbe:message name="Resize" id="19">
    <field name="accountCount" id="1" type="int64"/>
    <field name="gatewayCount" id="2" type="int32"/>
    <field name="maxOpenOrders" id="3" type="int64"/>
    <data name="operator" id="4" type="Utf8"/>
    <data name="cause" id="5" type="Utf8"/>
  </sbe:message>

  <!-- The sequencer's own records. Every stage copies them. -->

  <!-- Precedes every session. The hash key is the secret of the request index. -->
  <sbe:message name="Configure" id="20">
    <field name="partition" id="1" type="int32"/>
    <field name="partitionCount" id="2" type="int32"/>
    <field name="accountCount" id="3" type="int64"/>
    <field name="maxOpenOrders" id="4" type="int64"/>
    <field name="hashKeyHigh" id="5" type="int64"/>
    <field name="hashKeyLow" id="6" type="int64"/>
  </sbe:message>

  <!-- Replaces any earlier session with this ID. Replies go to address and port. One byte
       follows; see RulesVersion. -->
  <sbe:message name="SessionOpened" id="21">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="sessionNumber" id="2" type="int64"/>
    <field name="nonce" id="3" type="int64"/>
    <field name="address" id="4" type="IpAddress"/>
    <field name="port" id="5" type="uint16"/>
  </sbe:message>
  <sbe:message name="SessionClosed" id="22">
    <field name="sessionId" id="1" type="uint16"/>
  </sbe:message>

  <!-- cause 0 readmits the node. -->
  <sbe:message name="MembershipChanged" id="23">
    <field name="nodeIndex" id="1" type="int8"/>
    <field name="cause" id="2" type="uint8"/>
  </sbe:message>

  <!-- Every node takes a snapshot after the batch that holds this record. -->
  <sbe:message name="Checkpoint" id="24"/>

  <!-- digests are the stages' batch digests at checkpointIndex. -->
  <sbe:message name="CheckpointStable" id="25">
    <field name="checkpointIndex" id="1" type="int64"/>
    <field name="digests" id="2" type="StageDigests"/>
  </sbe:message>

  <!-- Opens an epoch, in which all stages start from checkpointIndex: the stable checkpoint, or
       the one before it, which then is the stable one again. Stages learn of it from ClusterState,
       and ignore the record. -->
  <sbe:message name="Rewind" id="26">
    <field name="epoch" id="1" type="int32"/>
    <field name="checkpointIndex" id="2" type="int64"/>
  </sbe:message>

  <!-- Gives the slot a new occupant, and raises the version of the slot table by 1. -->
  <sbe:message name="SlotReplaced" id="27">
    <field name="nodeIndex" id="1" type="int8"/>
    <field name="address" id="2" type="IpAddress"/>
    <field name="port" id="3" type="uint16"/>
  </sbe:message>

  <!-- The limits in effect, which follow from the risk replicas' memory. Lower ones evict nothing. -->
  <sbe:message name="OpenOrderLimit" id="28">
    <field name="maxOpenOrders" id="1" type="int64"/>
    <field name="maxAccountRows" id="2" type="int64"/>
  </sbe:message>

  <!-- Permits generated load, for good. It has an effect only before Configure. -->
  <sbe:message name="TestCluster" id="29"/>

  <!-- The date and start of the current day, by two sequencers' clocks, and its ClosePlan. It follows
       Configure and each EndOfDay, and is repeated when the schedule changes or the clocks step. -->
  <sbe:message name="DayPlanned" id="38">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="epochDay" id="2" type="int32"/>
    <field name="startMicros" id="3" type="int64"/>
    <field name="previousStartMicros" id="4" type="int64"/>
    <field name="scheduleId" id="5" type="int64"/>
    <field name="clockStepMicros" id="6" type="int64"/>
    <field name="originalEpochDay" id="7" type="int32"/>
    <field name="originalStartMicros" id="8" type="int64"/>
    <field name="originalPreviousStartMicros" id="9" type="int64"/>
    <field name="bootMicros" id="10" type="int64"/>
    <field name="startKind" id="11" type="int8"/>
    <field name="closedEpochDay" id="12" type="int32"/>
  </sbe:message>

  <!-- A DayPlanned without a ClosePlan, in older logs. -->
  <sbe:message name="DayStarted" id="30">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="epochDay" id="2" type="int32"/>
    <field name="startMicros" id="3" type="int64"/>
    <field name="previousStartMicros" id="4" type="int64"/>
  </sbe:message>

  <!-- Follows a release's last entry, and is the only record that this build logs in this format.
       lastDay is the epoch day of that entry, and lastAssumedDay the latest that a client's clock may
       have shown then. The order stage sets dayStartSequence, where the open day began,
       which is 0 if release 0.1.0 stored a snapshot of that day. -->
  <sbe:message name="Migration" id="39">
    <field name="lastDay" id="1" type="int32"/>
    <field name="lastAssumedDay" id="2" type="int32"/>
    <field name="dayStartSequence" id="3" type="int64"/>
  </sbe:message>

  <!-- The order stage's output. keyHigh and keyLow are the secret hash of an order's account and
       ID. OrderFields describes the packed fields that follow in NewOrder and NewCancel. -->
  <sbe:message name="NewOrder" id="40">
    <field name="account" id="1" type="int32"/>
    <field name="keyHigh" id="2" type="int64"/>
    <field name="keyLow" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="NewCancel" id="41">
    <field name="account" id="1" type="int32"/>
    <field name="keyHigh" id="2" type="int64"/>
    <field name="keyLow" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="NewFill" id="47">
    <field name="account" id="1" type="int32"/>
    <field name="keyHigh" id="2" type="int64"/>
    <field name="keyLow" id="3" type="int32"/>
    <field name="orderSequence" id="4" type="int64"/>
    <field name="orderDay" id="5" type="int32"/>
    <field name="quantity" id="6" type="int64"/>
    <field name="price" id="7" type="int64"/>
  </sbe:message>
  <sbe:message name="OrderLookup" id="48">
    <field name="account" id="1" type="int32"/>
    <field name="keyHigh" id="2" type="int64"/>
    <field name="keyLow" id="3" type="int32"/>
    <field name="orderSequence" id="4" type="int64"/>
    <field name="orderDay" id="5" type="int32"/>
    <field name="earlierSequence" id="6" type="int64"/>
  </sbe:message>
  <sbe:message name="NewDeposit" id="42">
    <field name="account" id="1" type="int32"/>
    <field name="amount" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="NewWithdrawal" id="49">
    <field name="account" id="1" type="int32"/>
    <field name="amount" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="NewSettlement" id="50">
    <field name="account" id="1" type="int32"/>
    <field name="amount" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="NewMassCancel" id="51">
    <field name="account" id="1" type="int32"/>
  </sbe:message>
  <sbe:message name="Retry" id="43">
    <field name="originalSequence" id="1" type="int64"/>
    <field name="tradingDay" id="2" type="int32"/>
  </sbe:message>

  <!-- A decision whose result has another trading day than the one that the client assumed.
       A conflict with a closed day that the client only assumed has that day negated. -->
  <sbe:message name="DatedDecision" id="52">
    <field name="reason" id="1" type="int8"/>
    <field name="tradingDay" id="2" type="int32"/>
  </sbe:message>

  <!-- The risk stage's output. reason includes OutputRecords.ORDER_DECISION_FLAG. -->
  <sbe:message name="Decision" id="44">
    <field name="reason" id="1" type="int8"/>
  </sbe:message>

  <!-- The record ends before filledExposure if that is 0; see LegacyRecordType. -->
  <sbe:message name="AccountState" id="45">
    <field name="balance" id="1" type="int64"/>
    <field name="exposure" id="2" type="int64"/>
    <field name="openOrderCount" id="3" type="int32"/>
    <field name="tradingDay" id="5" type="int32"/>
    <field name="filledExposure" id="4" type="int64"/>
  </sbe:message>

  <!-- The risk stage assumes that the request at sequence is an accepted order. The reply stage
       knows, and corrects status and decision. If it is no order, the answer is about the previous
       day's request with that ID, at earlierSequence, unless that is 0. -->
  <sbe:message name="OrderState" id="53">
    <field name="sequence" id="1" type="int64"/>
    <field name="tradingDay" id="2" type="int32"/>
    <field name="status" id="3" type="int8"/>
    <field name="decision" id="4" type="int8"/>
    <field name="side" id="5" type="Side"/>
    <field name="symbol" id="6" type="int64"/>
    <field name="price" id="7" type="int64"/>
    <field name="openQuantity" id="8" type="int64"/>
    <field name="filledQuantity" id="9" type="int64"/>
    <field name="filledValue" id="10" type="int64"/>
    <field name="earlierSequence" id="11" type="int64"/>
  </sbe:message>
  <sbe:message name="ControlState" id="54">
    <field name="nextCursor" id="1" type="int64"/>
    <field name="scope" id="2" type="KillScope"/>
    <field name="target" id="3" type="int64"/>
    <field name="engaged" id="4" type="int8"/>
    <field name="maxQuantity" id="5" type="int64"/>
    <field name="maxValue" id="6" type="int64"/>
    <data name="client" id="7" type="Ascii"/>
  </sbe:message>

  <!-- The reply stage's output, which only its digest and the audit read. -->
  <sbe:message name="Reply" id="46">
    <field name="sequence" id="1" type="int64"/>
    <field name="reason" id="2" type="int8"/>
    <field name="duplicate" id="3" type="int8"/>
  </sbe:message>
</sbe:messageSchema>
