# guards-12: a YAML key without a value erased every watch or rule

**Found by** the review of the guards, with [`yaml_empty_list.py`](../process-tests.md).

**Cause.** `checkScalar` refused an empty value only where a scalar was expected. `watches:` or `rules:`, with the items commented out or wrongly indented, was an empty list. A test even expected that.

**Fix.** An empty value is refused for lists and mappings too, and the message advises `[]`. A written `null` stays valid there, unlike in the suggested fix: it is deliberate, and a YAML encoder writes it for an absent section.

**Test.** `TestLoadRefusesAmbiguousValues`. **Cost.** A file with such a key must be corrected before the upgrade.
