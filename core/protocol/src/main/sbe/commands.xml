<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    xmlns:xi="http://www.w3.org/2001/XInclude"
    package="dev.orderpipe.protocol.record" id="1" version="0" byteOrder="littleEndian">
  <xi:include href="include/record-types.xml"/>

  <!-- What clients send without a request ID. RequestLayout defines the requests that have one. -->

  <!-- The order stage copies it, and the risk stage emits AccountState or UNKNOWN_ACCOUNT. -->
  <sbe:message name="AccountQuery" id="4">
    <field name="account" id="1" type="int64"/>
  </sbe:message>

  <!-- Like AccountQuery, for an OrderPage. cursor is 0, or the nextCursor of the previous page. -->
  <sbe:message name="OpenOrdersQuery" id="120">
    <field name="account" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"/>
  </sbe:message>

  <!-- Like OpenOrdersQuery, for a PositionPage. -->
  <sbe:message name="PositionsQuery" id="121">
    <field name="account" id="1" type="int64"/>
    <field name="cursor" id="2" type="int64"/>
  </sbe:message>

  <!-- The risk stage emits InstrumentState, or NOT_FOUND without a listing and a price. -->
  <sbe:message name="InstrumentQuery" id="122">
    <data name="symbol" id="1" type="Ascii"/>
  </sbe:message>

  <!-- The order stage copies a valid one. The price is positive; see Prices. -->
  <sbe:message name="ReferencePrice" id="100">
    <field name="price" id="1" type="int64"/>
    <data name="symbol" id="2" type="Ascii"/>
  </sbe:message>

  <!-- An order or a replace that a gateway has rejected by itself, for the audit. The order stage
       answers GATEWAY_REJECTED. A field that could not be parsed is 0, NULL_VAL or empty. -->
  <sbe:message name="GatewayRejection" id="101">
    <field name="account" id="1" type="int64"/>
    <field name="quantity" id="2" type="int64"/>
    <field name="price" id="3" type="int64"/>
    <field name="transactTimeMicros" id="4" type="int64"/>
    <field name="side" id="5" type="Side"/>
    <field name="capacity" id="6" type="OrderCapacity"/>
    <field name="isReplace" id="12" type="int8"/>
    <data name="client" id="7" type="Utf8"/>
    <data name="requestId" id="8" type="Utf8"/>
    <data name="symbol" id="9" type="Utf8"/>
    <data name="trader" id="10" type="Utf8"/>
    <data name="cause" id="11" type="Utf8"/>
  </sbe:message>

  <!-- Operator commands. The order stage copies a valid one. -->

  <!-- Expires the open orders if number follows that of the last one that did. Otherwise the order
       stage emits DAY_CLOSED for a lower number and MALFORMED for a higher one, so later stages see
       only those that take effect. tradingDay is the sender's current epoch day, for the audit. The
       sequencer's own session sends it on schedule, before the TradingDayChanged. -->
  <sbe:message name="EndOfDay" id="10">
    <field name="number" id="4" type="int32"/>
    <field name="tradingDay" id="1" type="uint16"/>
    <data name="operator" id="2" type="Utf8"/>
    <data name="cause" id="3" type="Utf8"/>
  </sbe:message>

  <!-- target is the account, the gateway ID, or else 0. engaged = 0 releases the switch. With the
       scope CLIENT a name follows; see KillSwitchClient. cancelsOrders is 0 for a release or a gateway. -->
  <sbe:message name="KillSwitch" id="11">
    <field name="scope" id="1" type="KillScope"/>
    <field name="target" id="2" type="int64"/>
    <field name="engaged" id="3" type="int8"/>
    <field name="cancelsOrders" id="6" type="int8"/>
    <data name="operator" id="4" type="Utf8"/>
    <data name="cause" id="5" type="Utf8"/>
  </sbe:message>

  <!-- account 0 is the firm default. A limit of 0 is not set, and -1 leaves it unchanged.
       maxQuantity counts whole shares. -->
  <sbe:message name="OrderLimit" id="12">
    <field name="account" id="1" type="int64"/>
    <field name="maxQuantity" id="2" type="int64"/>
    <field name="maxValue" id="3" type="int64"/>
    <field name="collarBasisPoints" id="6" type="int16"/>
    <field name="maxDuplicates" id="7" type="int16"/>
    <data name="operator" id="4" type="Utf8"/>
    <data name="cause" id="5" type="Utf8"/>
  </sbe:message>

  <!-- Adds or changes an instrument. A referencePrice of 0, a null status, and a multiplier or
       shortable of -1 each leave that value unchanged. -->
  <sbe:message name="Instrument" id="102">
    <field name="referencePrice" id="1" type="int64"/>
    <field name="multiplier" id="2" type="int32"/>
    <field name="status" id="3" type="InstrumentStatus"/>
    <field name="shortable" id="4" type="int8"/>
    <data name="operator" id="20" type="Utf8"/>
    <data name="cause" id="21" type="Utf8"/>
    <data name="symbol" id="22" type="Ascii"/>
  </sbe:message>

  <!-- group is a result of AccountIds.parseGroup, or 0 for this partition's budget of the firm's
       limit. An amount of -1 removes the limit. -->
  <sbe:message name="ExposureLimit" id="103">
    <field name="group" id="1" type="int64"/>
    <field name="amount" id="2" type="int64"/>
    <data name="operator" id="20" type="Utf8"/>
    <data name="cause" id="21" type="Utf8"/>
  </sbe:message>

  <!-- ordersPerSecond = 0 removes the client's throttle. -->
  <sbe:message name="Throttle" id="104">
    <field name="ordersPerSecond" id="1" type="int32"/>
    <data name="operator" id="20" type="Utf8"/>
    <data name="cause" id="21" type="Utf8"/>
    <data name="client" id="22" type="Ascii"/>
  </sbe:message>

  <sbe:message name="VenueConfirmation" id="105">
    <field name="enabled" id="1" type="int8"/>
    <data name="operator" id="20" type="Utf8"/>
    <data name="cause" id="21" type="Utf8"/>
  </sbe:message>

  <!-- How long a reference price stays fresh. 0 selects the default. -->
  <sbe:message name="MaxPriceAge" id="106">
    <field name="milliseconds" id="1" type="int32"/>
    <data name="operator" id="20" type="Utf8"/>
    <data name="cause" id="21" type="Utf8"/>
  </sbe:message>

  <!-- The risk stage emits the first ControlState from cursor on, or NOT_FOUND. -->
  <sbe:message name="ControlQuery" id="14">
    <field name="cursor" id="1" type="int64"/>
  </sbe:message>

  <!-- Asks the leader for a VersionActivated. The stages accept it and change nothing. -->
  <sbe:message name="ActivateVersion" id="18">
    <field name="version" id="1" type="uint8"/>
    <data name="operator" id="2" type="Utf8"/>
    <data name="cause" id="3" type="Utf8"/>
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

  <!-- See KeyChange. Only the sequencers use it. The stages accept it and change nothing. -->
  <sbe:message name="ChangeKeys" id="113">
    <field name="action" id="1" type="uint8"/>
    <field name="principal" id="2" type="uint16"/>
    <field name="number" id="3" type="int32"/>
    <data name="operator" id="4" type="Utf8"/>
    <data name="cause" id="5" type="Utf8"/>
    <data name="name" id="6" type="Utf8"/>
  </sbe:message>
</sbe:messageSchema>
