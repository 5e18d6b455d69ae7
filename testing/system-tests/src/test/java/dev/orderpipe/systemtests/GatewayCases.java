package dev.orderpipe.systemtests;

import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;

/** Tests that {@link GatewayTest} runs against one cluster. Each test has its own account. */
abstract class GatewayCases {
  final GatewayFixture fixture;
  final GatewayProcess gateway;
  final HttpTestClient treasury;
  final FixTestClient trader;

  GatewayCases(
      GatewayFixture fixture,
      GatewayProcess gateway,
      HttpTestClient treasury,
      FixTestClient trader) {
    this.fixture = fixture;
    this.gateway = gateway;
    this.treasury = treasury;
    this.trader = trader;
  }
}
