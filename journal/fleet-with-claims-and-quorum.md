# Claims and the timestamp quorum on 40 workers

**Questions,** which one machine cannot answer, because it has no links and no slow machine:

1. Does the skewed mix stay within 10% of the uniform one through the triggers that collapsed 0.8, and does DDL pause it for under 1 s?
2. Do an ordinary role, a loop of `REPEATABLE READ` lookups and a slot each leave 90% of the uniform mix? With all three, is it as fast as the build before the quorum with none?
3. Which variant of the quorum's rounds is best on slow links?

The first cluster could not answer question 2: with 2,500 connections each, its generators' logins spread their starts over 30 s. A second one repeats those runs with 700.
