/** Operator procedures that take several requests, or span all partitions. */
package dev.orderpipe.client.operator;
