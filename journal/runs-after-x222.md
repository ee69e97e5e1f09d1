# Runs after the fixes up to X222

Each ran once, on one machine of 32 cores at load averages of 50 to 190.

| Run | Commit | Result |
|---|---|---|
| `lab_day.py --load 5.5 --duration-s 1080 --seed 911 --faults` | ab0ad32 | No violation or refused put; the gates are met |
| `lab_day.py --load 4 --duration-s 1080 --seed 912 --reclaim-deadline-s 600` | c156eec | The same; the longest reclaim delay was 472 s |
| `campaign.py --seeds 9840-9879` | 74dac49 | 9840 to 9848 had no violation. The others were stopped or not started, for lack of time |
| An independent record of clients' requests, by a model, with 31 faults | 74dac49 | No violation; its checker detected 29 of 29 planted ones |
| The 161 scripts that first showed X1 to X98 | b0d794a | 156 hold. Two fail for the open parts of X9 and X82. Three no longer apply, as the journals of X1, X9 and X82 explain |

The record does not cover scale, `fta`, third-party copy, upgrades, outside issuers, pin limits, member changes, halts, WAL damage or power cuts.
