package dev.orderpipe.protocol.config;

import java.time.LocalTime;
import java.time.ZoneId;

/** The local time at which the cluster closes the trading day, on every calendar day. */
public record EndOfDaySchedule(LocalTime time, ZoneId zone) {}
