PYTHON ?= python3
BIN := .venv/bin
NATIVE := $(wildcard native/*/*.c native/*/*.h)
# A test uses under one core on average, but many start several processes at once.
TEST_JOBS ?= $(shell n=$$(nproc); echo $$((n > 8 ? n / 2 : 4)))
# Without the lab's faults and their time limits, the tests can fill more of the machine.
FAST_JOBS ?= $(shell n=$$(nproc); echo $$((n > 5 ? n * 3 / 4 : 4)))
SLOW_TESTS := tests/faults tests/known tests/torch/test_stand_in.py \
	tests/torch/connectors tests/torch/integrations tests/torch/ranks

.PHONY: demo demo-torch demo-sharded demo-titan test test-fast gpu lint sanitize bench bench-torch wheel clean

demo: .venv/.installed
	$(BIN)/swarmfill demo

demo-torch: .venv/.torch
	$(BIN)/python examples/torch_demo.py

demo-sharded: .venv/.torch
	$(BIN)/python examples/sharded_demo.py
	$(BIN)/python examples/sharded_demo.py --streaming

demo-titan: .venv/.torch .venv/triton .venv/titan
	PYTHONPATH=$(CURDIR)/.venv/titan:$(CURDIR)/.venv/triton $(BIN)/python examples/titan_demo.py

test: .venv/.torch .venv/triton .venv/titan .venv/s3
	$(BIN)/pytest -q -n $(TEST_JOBS) --dist worksteal

# It leaves out the lab's faults, the open bugs, and the tests that start ranks or a training tool.
test-fast: .venv/.torch .venv/s3
	$(BIN)/pytest -q -n $(FAST_JOBS) --dist worksteal $(addprefix --ignore=,$(SLOW_TESTS))

# Every test and measurement that needs a GPU, in about three minutes. It uses $(PYTHON), which must
# have this package, pytest, pytest-xdist, pytest-timeout, hypothesis, psutil, the extra `transformers`
# and a PyTorch for CUDA.
gpu:
	$(PYTHON) -c 'import torch; assert torch.cuda.is_available(), "PyTorch sees no GPU"'
	$(PYTHON) -m pytest -q -n 6 tests/device tests/torch/test_group.py tests/torch/test_portable.py
	$(PYTHON) -m pytest -q tests/torch/connectors/test_same_steps.py -k gpu
	$(PYTHON) benchmarks/adapter/torch_gpu.py limits
	$(PYTHON) benchmarks/adapter/torch_gpu.py join
	$(PYTHON) benchmarks/adapter/torch_gpu.py join --model transformer
	$(PYTHON) benchmarks/adapter/torch_gpu.py step

lint: .venv/.torch
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

sanitize: .venv/.torch
	PYTHON=$(BIN)/python native/sanitize

# The real job needs 25 GB of memory. REAL='--billions 6.7' is its full size, on loopback, in 95 GB.
REAL ?= --billions 0.85 --links scenarios/dense.json --hosts tuned
bench: .venv/.torch
	$(BIN)/python -m benchmarks.real $(REAL)
	$(BIN)/python -m benchmarks.comparison.compare --install $(BENCH)
	$(MAKE) bench-torch

# It downloads a pretrained model, and needs 32 GB of memory.
bench-torch: .venv/.torch
	$(BIN)/python benchmarks/group/sync.py
	$(BIN)/python benchmarks/group/sync.py --precision float32 --values 28000000 --most-ms 160
	$(BIN)/python benchmarks/adapter/torch_start.py
	$(BIN)/python benchmarks/adapter/torch_alone.py
	$(BIN)/python benchmarks/adapter/torch_ddp.py
	$(BIN)/python benchmarks/group/sums.py --mb 400 --gloo 16

# It carries a current OpenSSL, and installs without a compiler.
wheel:
	rm -rf build/wheel
	$(PYTHON) -m venv build/wheel/tools
	build/wheel/tools/bin/pip install -q auditwheel build patchelf
	SWARMFILL_OPENSSL=$${SWARMFILL_OPENSSL:-conda-forge} build/wheel/tools/bin/python -m build -o build/wheel
	PATH=$(CURDIR)/build/wheel/tools/bin:$$PATH auditwheel repair --strip -w dist build/wheel/*.whl

clean:
	rm -rf .venv build dist src/*.egg-info
	find src -name '*.so' -delete

.venv/.installed: pyproject.toml setup.py $(NATIVE)
	$(PYTHON) -m venv .venv
	$(BIN)/pip install -q -e '.[dev]'
	$(BIN)/python -m compileall -q src
	touch $@

.venv/.torch: .venv/.installed
	$(BIN)/pip install -q torch==2.13.0 torchft==0.2.0 opentelemetry-sdk==1.39.1 transformers==5.27.1 \
		accelerate==1.16.0 lightning==2.6.6 pytorch_optimizer==4.1.2 schedulefree==1.4.1 peft==0.22.0
	$(BIN)/pip install -q --no-deps torchao==0.18.0
	touch $@

# For its interpreter. Where PyTorch can find it, every program that makes an optimizer imports it.
.venv/triton: | .venv/.installed
	$(BIN)/pip install -q --no-deps --no-compile --target $@ triton==3.6.0

# torchtitan and datatrove, with only what they import. Where transformers can find `datasets`, it
# imports that too.
.venv/titan: | .venv/.installed
	$(BIN)/pip install -q --no-deps --no-compile --target $@ torchtitan==0.3.0 spmd_types==0.2.3 \
		torch_checkpointing==0.1.2 torchdata==0.11.0 tyro==1.0.17 typeguard==4.8.0 einops==0.8.2 \
		docstring_parser==0.18.0 tensorboard==2.22.0 absl-py==2.5.1 datasets==4.7.0 dill==0.4.1 \
		multiprocess==0.70.19 pandas==3.1.2 pyarrow==27.0.0 python-dateutil==4.0.0 six==1.17.0 \
		httpx==0.29.0 httpcore==1.0.9 datatrove==0.10.1 loguru==0.8.0 humanize==4.17.0

# A real S3 server, and rclone to compare with. Without a conda, the tests of buckets are skipped.
CONDA := $(firstword $(foreach each,micromamba mamba conda,$(shell command -v $(each))))
.venv/s3: | .venv/.installed
	$(if $(CONDA),$(CONDA) create -qy -p $(CURDIR)/$@ --override-channels -c conda-forge seaweedfs=4.18 rclone)
