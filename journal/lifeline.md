# How a trainer learns that its sidecar has failed

The trainer took the end of its notices for the sidecar's death, and then waited for the process. Under
`ulimit -v`, the mapping for a 64 MB update failed with `OSError`, which the reader took for that end.
The sidecar was alive, so `commit` waited for good. Reading the rest for the same shape found more:

| fault | what it did |
| --- | --- |
| Any other exception in either reading thread, such as a log filter's | The thread died, and nobody was told. |
| A write that failed for want of buffers | It was taken for the sidecar's death, and the message was lost. |
| `socket.setdefaulttimeout` in the user's program | The pipes inherited it, and a quiet moment looked like their end. |
| No memory in the sidecar for a peer's update | It looked like a lost link, which was dialled again without end. |
| A fork that held the sidecar's ends | Its death gave no end of file. |
| A paused sidecar | Nothing was logged, since its messages are the log. |

| option | verdict |
| --- | --- |
| A timeout on `commit` | A step may take minutes, and a stopped group is rightly waited for. |
| Send the cause as one more notice | It queues behind updates, and needs the very reader that may have failed. |
| Exit statuses for the causes | No room for a size or a name, and no word of a pause. |
| A pipe of its own, for a pulse and last words | Chosen. It costs a thread, and one byte a second. |

A silent sidecar is named and not killed: a pause may cost time, and the trainer cannot tell how long
it will last. An error on one connection still costs only that one, except a lack of memory, which
would return with the next.

Idle connections could take every descriptor, by the metrics port or by the 512 strangers that the
main port allowed under a limit of 256. A timeout alone is no bound, since a client can open them
faster than they end. Each port now has a share of the limit, and drops its oldest.
