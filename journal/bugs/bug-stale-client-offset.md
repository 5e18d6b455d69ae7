# A drop copy crashed its gateway

The [check of the features](../independent-check.md) saw a gateway exit with an
`ArrayIndexOutOfBoundsException` while it followed the orders of a drop-copy client.

For a request without a client, `RequestReader` reset the field's length, but kept the previous request's offset. The gateway
copied those 0 bytes from a smaller buffer, and `System.arraycopy` checks the offset at any length. No report was wrong.

The reader now resets the offset too. `RequestCodecTest.absentClientLiesWithinASmallerBuffer` fails without that.
