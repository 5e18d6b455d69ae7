package dev.orderpipe.migration.risk;

import java.math.BigInteger;
import java.util.function.LongPredicate;

/** Searches the divisors of a positive long, of which there are fewer than 200,000. */
final class Divisors {
  /** Larger factors are rare in an order's value, and finding them allocates. */
  private static final long MAX_TRIAL_DIVISOR = 1 << 16;

  private static final int PRIME_CERTAINTY_BITS = 100;

  private final long[] primes = new long[Long.SIZE];
  private int primeCount;

  boolean anyMatch(long number, LongPredicate predicate) {
    primeCount = 0;
    for (long remainder = number; remainder > 1; ) {
      long prime = findPrimeFactor(remainder);
      primes[primeCount++] = prime;
      while (remainder % prime == 0) {
        remainder /= prime;
      }
    }
    return anyQuotientMatches(number, 0, predicate);
  }

  /** Tests {@code number}, divided by all powers of the primes from {@code primeIndex} on. */
  private boolean anyQuotientMatches(long number, int primeIndex, LongPredicate predicate) {
    if (primeIndex == primeCount) {
      return predicate.test(number);
    }
    long prime = primes[primeIndex];
    return anyQuotientMatches(number, primeIndex + 1, predicate)
        || (number % prime == 0 && anyQuotientMatches(number / prime, primeIndex, predicate));
  }

  private static long findPrimeFactor(long number) {
    for (long divisor = 2; divisor * divisor <= number; divisor++) {
      if (number % divisor == 0) {
        return divisor;
      }
      if (divisor == MAX_TRIAL_DIVISOR) {
        BigInteger large = BigInteger.valueOf(number);
        return large.isProbablePrime(PRIME_CERTAINTY_BITS)
            ? number
            : findPrimeFactor(findProperFactor(large));
      }
    }
    return number;
  }

  /** Pollard's rho method, whose step count is about the fourth root of {@code composite}. */
  private static long findProperFactor(BigInteger composite) {
    for (BigInteger addend = BigInteger.ONE; ; addend = addend.add(BigInteger.ONE)) {
      BigInteger current = BigInteger.TWO;
      BigInteger saved = current;
      BigInteger factor = BigInteger.ONE;
      for (long step = 1; factor.equals(BigInteger.ONE); step++) {
        if (Long.bitCount(step) == 1) {
          saved = current;
        }
        current = current.multiply(current).add(addend).mod(composite);
        factor = current.subtract(saved).gcd(composite);
      }
      if (!factor.equals(composite)) {
        return factor.longValueExact();
      }
    }
  }
}
