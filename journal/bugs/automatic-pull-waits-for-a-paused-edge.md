# A query of a pushed pair waits for a paused edge

One of three edges was paused after it had sent its summary. A `count` of a small key of `customer+src_prefix` in that epoch then took 1.5 s in each of three tries, and returned the complete pushed answer. It waited for the pull that might have narrowed it. Later epochs, in which that edge is missing, took under 0.05 s.

The answer is right, so only the manual changed. Twelve clients that each sent ten such queries a second got 219 pulled and 1,173 pushed answers, within 0.02 s each, and none of 12 queries that needed a pull was refused or partial.
