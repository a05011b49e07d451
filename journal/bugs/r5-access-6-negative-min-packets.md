# access-6: an accepted contract made every edge ignore its plans

The tester of access found it. `edge: {relative_error: 0, min_packets: -1}` passed `Validate`, which checked `min_packets` only in a target that is set. Plans carried the value, and `DecodePlan` refuses a negative field.

`Validate` now checks the range in every target, and a plan has 0 for such a value in a stored contract. `TestPlanDecodesWithAnUnsetTargetOutOfRange` covers both.
