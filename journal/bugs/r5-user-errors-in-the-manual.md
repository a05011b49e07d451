# Errors in the manual and in messages

The tester of a first deployment listed 18, and the list of promises nine contradictions. Most needed only a true sentence. These changed behaviour:

| It showed as | Cause and fix | Test |
| --- | --- | --- |
| `above: 1.000` was read as 1 | YAML files lacked the check of CSV files. A whole number with `.000` is refused; `1.125` is not, since factors need it. | `TestLoadNamesTheLineAndTheMistake` |
| A quoted number, `1,000,000` and a list for `interface` had errors that named no cause | The decoder's messages are rewritten. They give the line, and still not the key. | The same |
| A mask that contradicted its CIDR prefix was ignored | It is refused. | `TestMaskThatContradictsItsPrefixIsRefused` |
| `machine wait` was silent for 10 minutes | It prints each new cause. | None |
| `fleet remove` did not mention a rule of that edge | It warns. | None |
| An error of ±0.0000% | It is at least ±0.0001%. | None |

Two pages promised more than the product does, and were corrected to the limits that other pages state: a pod that takes over 10 s to be replaced, and thinly spread prefixes in a flood on short sessions. No change of the product was tried for either.
