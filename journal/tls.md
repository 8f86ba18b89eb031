# TLS from one secret, and what it cost

Workers unpickle what arrives, and after the handwritten handshake nothing on a connection was authenticated. So anyone on the path
could run code in every worker. [The threat model](../docs/security.md) says what holds now.

## Arrays: in the clear, or encrypted

The rule was fixed beforehand: encrypt by default if that costs under a tenth of the exchange. Both ways are built, and both stay.

    .venv/bin/python bench/encryption.py

One exchange at a time, over loopback, with the bytes travelling twice. Medians in ms of three runs, on a 32-core AMD EPYC virtual machine that ran
nothing else but whose host was busy. The two ways took turns within each run, on 7e365c8.

| | clear, with a GMAC | encrypted | encrypted over clear | before (cf51316) |
| --- | --- | --- | --- | --- |
| 1 MB | 2.67, 2.22, 2.49 | 3.14, 2.85, 2.93 | 1.18, 1.28, 1.18 | 1.54, 1.46, 1.55 |
| 16 MB | 21.1, 20.9, 19.5 | 28.6, 26.7, 26.6 | 1.36, 1.28, 1.37 | 16.0, 17.3, 18.6 |
| 128 MB | 150, 126, 145 | 211, 168, 184 | 1.41, 1.33, 1.27 | 109, 102, 115 |
| 2 GB | 3,204, 3,053, 2,690 | 4,003, 3,978, 2,960 | 1.25, 1.30, 1.10 | 2,813, 2,007, 1,899 |

On a busy Xeon the ratios were 1.09, 1.13 and 1.19 for the first three sizes (one run). **So arrays are in the clear by default.**
The last column flatters the old code, whose one cluster did not take turns with another.
