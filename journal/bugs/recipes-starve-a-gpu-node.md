# The Slurm script gave a worker one core, and the image had no compiler for Triton

Subject: Operators. Rank 4. Fixed.

**Found by** a model's reading of Slurm's manual and Triton's source.

**How it showed.** `train.sbatch` asked for no processors and no GPU, so Slurm allocated one processor to each worker, which then pulled on one core. Triton compiles its driver at its first use, and the image had no C compiler. So with `outer_device`, each sync would hash its part over the bus three times.

**Fix.** The script asks for whole nodes with `--exclusive --mem=0`, and has a line for GPUs. The image has `gcc` and `libc6-dev`.

**Test.** `tests/deploy/test_slurm.py` counts the job's processors on a real Slurm. The image has not been built since.
