# One sync thread for both DiLoCos, and why their timekeepers stay apart

Both DiLoCos answer the group from a thread while the trainer computes. The code called it a delegate, a caller and a syncer, which read as
three mechanisms. Each scheme also has its own rule for how long the group waits for a trainer.

| option | result |
| --- | --- |
| One class for both | Not built. The thread, its lock, reloads, notices and leaving are shared already, in `local/sync_thread.py`. What is left differs: a plain trainer waits for its round's end and starts again from the group's weights, and a streaming one hands over copies and adds shifts. Each method would have two branches. |
| Plain DiLoCo as streaming with one part and no overlap | Not built. Plain DiLoCo takes any outer optimizer and exact sums, and its checkpoints hold that optimizer. |
| Streaming's `Pace` for both | Not built. A slow trainer copies ahead and trains on, and the later steps go out with the next offer. Under plain DiLoCo they would be dropped, so it must stop short instead. |
| Plain DiLoCo's roll call for both | Not built. It closes a round in one step and sends in the next, so each sync would pay its crossings twice. |
| One name, and a subclass for each scheme | Chosen. It removes no mechanism. Making an offer left the thread for `streaming/offers.py`. |
