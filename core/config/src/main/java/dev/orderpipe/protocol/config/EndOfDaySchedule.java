package dev.orderpipe.protocol.config;

import java.time.LocalTime;
import java.time.ZoneId;

/** The local time at which a trading day ends and its orders expire, on every calendar day. */
public record EndOfDaySchedule(LocalTime time, ZoneId zone) {}
