package dev.orderpipe.gateway.events;

/** Reserves the disk space of a mapped file's bytes, so that writing to them cannot fail. */
@FunctionalInterface
public interface Allocator {
  boolean tryAllocate(int offset, int byteCount);
}
