# The console hid or confused what it showed

An independent test in Chromium found these.

| Symptom | Cause | Fix |
|---|---|---|
| A difference in the middle of a long line was invisible | Omitted text could not be expanded, and its boundaries split surrogate pairs | A button shows it |
| A tab looked like the text `\u{9}` | That text was not escaped | Its backslash is |
| A key as shown could not be looked up | The input was not unescaped | It is |
| Losers of one key looked identical | Lists had only the detection time | They show each loser's timestamp |
| "Caught up" beside a stalled backlog | Any backlog younger than 2 s counted as in flight | A stopped stream has no estimate |
| Attribute members with integer names were reordered | JavaScript objects list such names first | The parser prefixes them, and a proxy restores the order |
| Partition 0 was `null` without a leader | Its number counted as a lower bound | It does not |

Tests: `ConsoleMockIT`, `AlertRulesTest`.
