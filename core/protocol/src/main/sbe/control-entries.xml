<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
    xmlns:xi="http://www.w3.org/2001/XInclude"
    package="dev.orderpipe.protocol.record" id="1" version="0" byteOrder="littleEndian">
  <xi:include href="include/record-types.xml"/>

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

  <!-- Replaces any earlier session with this ID. Replies go to address and port. -->
  <sbe:message name="SessionOpened" id="21">
    <field name="sessionId" id="1" type="uint16"/>
    <field name="sessionNumber" id="2" type="int64"/>
    <field name="nonce" id="3" type="int64"/>
    <field name="address" id="4" type="IpAddress"/>
    <field name="port" id="5" type="uint16"/>
    <field name="gatewayEpoch" id="6" type="int64"/>
  </sbe:message>
  <sbe:message name="SessionClosed" id="22">
    <field name="sessionId" id="1" type="uint16"/>
  </sbe:message>

  <!-- cause NONE readmits the node. -->
  <sbe:message name="MembershipChanged" id="23">
    <field name="nodeIndex" id="1" type="int8"/>
    <field name="cause" id="2" type="EjectionCause"/>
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

  <!-- Stores an epoch that the local nodes opened while they only copied the log. Clients ignore
       replies of a lower one, so it must survive a restart of all nodes. -->
  <sbe:message name="EpochAdopted" id="111">
    <field name="epoch" id="1" type="int32"/>
  </sbe:message>

  <!-- Gives the slot a new instance, and raises the version of the slot table by 1. -->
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

  <!-- Epoch days, with retainedDay <= currentDay <= latestDay. One precedes every session. Each can
       decrease after a clock error. A new day order of a date before currentDay is rejected. An
       unused date after latestDay gets no decision. No date from retainedDay on is dropped. -->
  <sbe:message name="TradingDayChanged" id="31">
    <field name="currentDay" id="1" type="uint16"/>
    <field name="latestDay" id="2" type="uint16"/>
    <field name="retainedDay" id="3" type="uint16"/>
  </sbe:message>

  <!-- A BoundaryTable.Range, which only sequencers and gateways use. -->
  <sbe:message name="DayBoundaries" id="32">
    <field name="firstDay" id="1" type="uint16"/>
    <field name="lastDay" id="2" type="uint16"/>
    <field name="endOffsetSeconds" id="3" type="int32"/>
    <field name="expiresOrders" id="4" type="int8"/>
  </sbe:message>

  <!-- The capacity of the permanent index, which follows from the order replicas' memory. A lower
       one evicts nothing. -->
  <sbe:message name="UndatedIdLimit" id="33">
    <field name="maxUndatedIds" id="1" type="int64"/>
  </sbe:message>

  <!-- Answers an ActivateVersion. All later batches have this version, which is the one that was
       active unless every node supports the requested one. -->
  <sbe:message name="VersionActivated" id="34">
    <field name="version" id="1" type="uint8"/>
  </sbe:message>

  <!-- Names the primary site, or else its standby, which replaces any earlier one. The first one in a
       log is the primary. A Site.writeTo follows, to the end of the record. -->
  <sbe:message name="SiteRegistered" id="35"/>

  <sbe:message name="StandbyRemoved" id="36"/>

  <!-- 0 removes the limit. -->
  <sbe:message name="StandbyLagLimit" id="37">
    <field name="maxLagMillis" id="1" type="int32"/>
  </sbe:message>

  <!-- Ends a timeline: only TimelineStarted may follow. See SiteMap for sealedForId. -->
  <sbe:message name="SiteSealed" id="38">
    <field name="sealedForId" id="1" type="int64"/>
  </sbe:message>

  <!-- The site with siteId decides from here on. With losesData, the parent may have later records;
       all sessions are then closed. admission is the code of the Admission from here on. -->
  <sbe:message name="TimelineStarted" id="39">
    <field name="timelineId" id="1" type="int64"/>
    <field name="parentId" id="2" type="int64"/>
    <field name="forkSequence" id="3" type="int64"/>
    <field name="forkTimestampMicros" id="6" type="int64"/>
    <field name="siteId" id="4" type="int64"/>
    <field name="losesData" id="5" type="int8"/>
    <field name="admission" id="7" type="int8"/>
  </sbe:message>

  <!-- admission is the code of an Admission. -->
  <sbe:message name="AdmissionChanged" id="40">
    <field name="admission" id="1" type="int8"/>
  </sbe:message>

  <!-- The steps of a split; see journal/split.md. A SplitPlan.writeTo follows the fields of all but
       SplitCancelled, to the end of the record. Only partition 0 logs reservations. -->
  <sbe:message name="SplitReserved" id="107"/>
  <sbe:message name="SplitPrepared" id="108"/>

  <!-- No attempt up to this one will commit. -->
  <sbe:message name="SplitCancelled" id="109">
    <field name="attempt" id="1" type="int64"/>
  </sbe:message>

  <!-- Divides the unsigned hashes from firstHash through lastHash. The child gets those from
       boundaryHash on, and its log has this record with isChild = 1. See SplitCommit. -->
  <sbe:message name="SplitCommitted" id="110">
    <field name="mapVersion" id="1" type="uint16"/>
    <field name="firstHash" id="2" type="int64"/>
    <field name="lastHash" id="3" type="int64"/>
    <field name="boundaryHash" id="4" type="int64"/>
    <field name="isChild" id="5" type="int8"/>
  </sbe:message>
</sbe:messageSchema>
