<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    xmlns:xi="http://www.w3.org/2001/XInclude"
    package="dev.orderpipe.protocol.record" id="1" version="0" byteOrder="littleEndian">
  <xi:include href="include/record-types.xml"/>

  <!-- Starts the replies that a reply replica sends for a run; see ReplyRuns. digest is the stage's
       state hash at the last of them, and runLength includes this header. -->
  <sbe:message name="ReplyRun" id="202">
    <field name="firstRequestNumber" id="1" type="int64"/>
    <field name="firstSequence" id="2" type="int64"/>
    <field name="digest" id="3" type="int64"/>
    <field name="replyCount" id="4" type="uint16"/>
    <field name="runLength" id="5" type="uint16"/>
  </sbe:message>

  <!-- The order stage's output, beside the NEW_ types of ForwardedRequest and Decision. -->

  <!-- An order status query; see StageOutputs.appendOrderLookup. -->
  <sbe:message name="OrderQuery" id="55">
    <field name="account" id="1" type="int64"/>
    <field name="keyHigh" id="2" type="int64"/>
    <field name="keyLow" id="3" type="int32"/>
    <field name="queryDay" id="4" type="uint16"/>
    <field name="entrySequence" id="5" type="int64"/>
    <field name="entryDay" id="6" type="uint16"/>
    <field name="absentReason" id="7" type="int8"/>
  </sbe:message>
  <!-- Replaces TradingDayChanged; see StageOutputs.appendDaysChanged. -->
  <sbe:message name="DaysChanged" id="56">
    <field name="currentDay" id="1" type="uint16"/>
    <field name="firstKeptSequence" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="Retry" id="43">
    <field name="originalSequence" id="1" type="int64"/>
  </sbe:message>

  <!-- The risk stage's output. reason includes the flags of StageOutputs. CancelDecisions describes
       a longer form. -->
  <sbe:message name="Decision" id="44">
    <field name="reason" id="1" type="int8"/>
  </sbe:message>

  <sbe:message name="AccountState" id="45">
    <field name="balance" id="1" type="int64"/>
    <field name="exposure" id="2" type="int64"/>
    <field name="filledExposure" id="3" type="int64"/>
    <field name="openOrderCount" id="4" type="int32"/>
    <field name="accountType" id="5" type="uint8"/>
    <field name="status" id="6" type="uint8"/>
  </sbe:message>

  <!-- Unless the order is open, the risk stage assumes that the request at sequence is an accepted
       order. The reply stage knows, and corrects the answer. orderDay is the epoch day as sent.
       filledQuantity is CancelDecisions.NOT_STORED if the totals are unknown. filledValue has
       the form of a price. -->
  <sbe:message name="OrderState" id="53">
    <field name="sequence" id="1" type="int64"/>
    <field name="orderDay" id="2" type="uint16"/>
    <field name="status" id="3" type="int8"/>
    <field name="decision" id="4" type="int8"/>
    <field name="side" id="5" type="Side"/>
    <field name="price" id="6" type="int64"/>
    <field name="openQuantity" id="7" type="int64"/>
    <field name="filledQuantity" id="8" type="int64"/>
    <field name="filledValue" id="9" type="int64"/>
    <field name="variant" id="11" type="uint8" description="See RequestVariants"/>
    <field name="isNamedByReplace" id="13" type="int8"/>
    <field name="pendingOpenQuantity" id="14" type="int64"/>
    <field name="pendingPrice" id="15" type="int64"/>
    <data name="symbol" id="10" type="Ascii"/>
  </sbe:message>

  <!-- The bodies of OrderState records follow; see PageEntries. nextCursor is 0 in the last page. -->
  <sbe:message name="OrderPage" id="123">
    <field name="nextCursor" id="1" type="int64"/>
  </sbe:message>

  <!-- Like OrderPage, with the bodies of PositionState. -->
  <sbe:message name="PositionPage" id="124">
    <field name="nextCursor" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="PositionState" id="125">
    <field name="quantity" id="1" type="int64"/>
    <field name="claimedQuantity" id="2" type="int64"/>
    <field name="collateral" id="3" type="int64"/>
    <field name="isShort" id="4" type="int8"/>
    <data name="symbol" id="5" type="Ascii"/>
  </sbe:message>

  <sbe:message name="InstrumentState" id="126">
    <field name="referencePrice" id="1" type="int64"/>
    <field name="priceTimeMicros" id="2" type="int64"/>
    <field name="multiplier" id="3" type="int32"/>
    <field name="status" id="4" type="InstrumentStatus"/>
    <field name="isListed" id="5" type="int8"/>
    <field name="isShortable" id="6" type="int8"/>
    <field name="isFresh" id="7" type="int8"/>
  </sbe:message>
  <!-- A limit of 0 is not set, except that maxExposure is then -1. -->
  <sbe:message name="ControlState" id="54">
    <field name="nextCursor" id="1" type="int64"/>
    <field name="scope" id="2" type="KillScope"/>
    <field name="target" id="3" type="int64"/>
    <field name="engaged" id="4" type="int8"/>
    <field name="maxQuantity" id="5" type="int64"/>
    <field name="maxValue" id="6" type="int64"/>
    <field name="collarBasisPoints" id="8" type="int16"/>
    <field name="maxDuplicates" id="9" type="int16"/>
    <field name="maxExposure" id="10" type="int64"/>
    <field name="exposure" id="11" type="int64"/>
    <field name="ordersPerSecond" id="12" type="int32"/>
    <field name="venueConfirmation" id="13" type="int8"/>
    <field name="maxPriceAgeMillis" id="14" type="int32"/>
    <data name="client" id="7" type="Ascii"/>
  </sbe:message>

  <!-- The reply stage's output, which only its digest and the audit read. The record ends
       after reason unless it answers a duplicate. -->
  <sbe:message name="Reply" id="46">
    <field name="reason" id="1" type="int8"/>
    <field name="originalSequence" id="2" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
