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
</sbe:messageSchema>
