package dev.orderpipe.stages.table;

import dev.orderpipe.io.system.linux.MemoryPages;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.List;

/**
 * Owns the off-heap memory of one {@link TableSet}. The addresses stay valid while this object is
 * reachable, so an access after {@link #discardContent} cannot corrupt other memory. Thread-safe.
 */
final class TableMemory {
  private static final Cleaner CLEANER = Cleaner.create();

  private record Mapping(long address, long length) {}

  private final List<Mapping> mappings = new ArrayList<>();
  private final List<Slabs> allSlabs = new ArrayList<>();

  TableMemory() {
    List<Mapping> ownedMappings = mappings;
    CLEANER.register(
        this,
        () -> ownedMappings.forEach(owned -> MemoryPages.unmap(owned.address(), owned.length())));
  }

  /** Returns the address of zeros, whose pages become resident on first use. */
  long mapBytes(long length) {
    long address = MemoryPages.mapAnonymous(length);
    synchronized (this) {
      mappings.add(new Mapping(address, length));
    }
    return address;
  }

  synchronized void addSlabs(Slabs slabs) {
    allSlabs.add(slabs);
  }

  /** Returns the physical memory of all slabs to the system. Blocking. */
  void discardContent() {
    listSlabs().forEach(Slabs::discardContent);
  }

  /** Returns the bytes of the slabs that were used or populated, without partly used pages. */
  long computeResidentBytes() {
    return listSlabs().stream().mapToLong(Slabs::getResidentBytes).sum();
  }

  private synchronized List<Slabs> listSlabs() {
    return List.copyOf(allSlabs);
  }
}
