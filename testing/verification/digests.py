"""Compares the digests in the status samples (P3)."""

from record_files import Violation


def check_digests(samples):
    """Returns the number of (partition, role, sequence) keys that at least two nodes reported."""
    first_reports = {}
    compared_keys = set()
    for node in (node for sample in samples for node in sample["nodes"]):
        # The samples are sparse, and a diverged replica can be rebuilt between two of them.
        if node["ejection_cause"] == "digest_mismatch":
            raise Violation(f"P3: {node['name']} was ejected for a digest mismatch")
        for sequence, digest in node["digests"].items():
            key = node["partition"], node["role"], sequence
            name, expected = first_reports.setdefault(key, (node["name"], digest))
            if digest != expected:
                raise Violation(
                    f"P3: at sequence {sequence}, {node['name']} has the digest {digest}"
                    f" and {name} had {expected}"
                )
            if name != node["name"]:
                compared_keys.add(key)
    if not compared_keys:
        raise Violation("record: no two nodes reported a digest for the same sequence")
    return len(compared_keys)
