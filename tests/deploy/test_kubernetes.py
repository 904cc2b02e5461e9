"""The manifest is valid, and keeps each pod's identity and traffic to itself."""

import pytest

from tests.cli.site import ROOT

validator = pytest.importorskip("kubernetes_validate")
yaml = pytest.importorskip("yaml")


def resources(name):
    documents = yaml.safe_load_all((ROOT / "deploy" / name).read_text())
    return [each for document in documents for each in document.get("items", [document])]


RESOURCES, SPOT = resources("kubernetes.yml"), resources("kubernetes-spot.yml")
SPOT_PODS = {
    each["metadata"]["name"]: each["spec"]["template"]
    for each in SPOT
    if each["kind"] in ("Deployment", "StatefulSet")
}
SETS = [each for each in RESOURCES if each["kind"] == "StatefulSet"]
PODS = {
    f"{each['metadata']['name']}-{at}.{each['spec']['serviceName']}": each["spec"]["template"]
    for each in SETS
    for at in range(each["spec"].get("replicas", 1))
}


def test_the_manifest_passes_the_schemas():
    for resource in (*RESOURCES, *SPOT):
        validator.validate(resource, validator.latest_version(), strict=True)


def test_no_two_pods_mount_the_same_secret():
    volumes = [volume for pod in PODS.values() for volume in pod["spec"]["volumes"]]
    secrets = [each["secret"]["secretName"] for each in volumes if "secret" in each]
    assert len({*secrets}) == len(secrets) == len(PODS) == 6


def test_the_neighbors_are_the_pods_under_a_name_that_is_no_public_domain():
    [settings] = (each["data"] for each in RESOURCES if each["kind"] == "ConfigMap")
    assert settings["SWARMFILL_NEIGHBORS"].split() == [f"{name}:7400" for name in PODS]
    assert all(name.endswith(".swarmfill") for name in PODS)


def test_a_changed_manifest_does_not_restart_every_copy_at_once():
    assert all(each["spec"]["updateStrategy"] == {"type": "OnDelete"} for each in SETS)


def selected_by(service):
    [found] = (x for x in SPOT if (x["kind"], x["metadata"]["name"]) == ("Service", service))
    assert found["spec"]["clusterIP"] == "None" and found["spec"]["publishNotReadyAddresses"]
    wanted = found["spec"]["selector"].items()
    return {name for name, pod in SPOT_PODS.items() if wanted <= pod["metadata"]["labels"].items()}


def test_spot_workers_find_the_holders_and_prometheus_finds_everybody():
    [settings] = (each["data"] for each in SPOT if each["kind"] == "ConfigMap")
    neighbors = selected_by(settings["SWARMFILL_NEIGHBORS"].removesuffix(":7400"))
    assert neighbors == {"founder", "holder-a", "holder-b", "holder-c"}
    scraping = yaml.safe_load((ROOT / "deploy/monitoring/prometheus-spot.yml").read_text())
    [name] = scraping["scrape_configs"][0]["dns_sd_configs"][0]["names"]
    assert selected_by(name.partition(".")[0]) == {*neighbors, "worker"}


def test_no_spot_worker_has_a_holders_key():
    for name, pod in SPOT_PODS.items():
        [secret] = (x["secret"]["secretName"] for x in pod["spec"]["volumes"] if "secret" in x)
        assert secret == (name if name.startswith("holder") else "spot")


def test_every_trainer_has_shared_memory_for_its_ranks_and_loaders():
    for pod in (*PODS.values(), *SPOT_PODS.values()):
        if pod["metadata"]["labels"]["role"] != "holder":
            mounts = {
                x["mountPath"]: x["name"] for x in pod["spec"]["containers"][0]["volumeMounts"]
            }
            volume = {"name": mounts["/dev/shm"], "emptyDir": {"medium": "Memory"}}
            assert volume in pod["spec"]["volumes"]


def test_applying_the_manifest_again_leaves_the_fleet_at_its_size():
    [fleet] = (each for each in SPOT if each["metadata"]["name"] == "worker")
    assert "replicas" not in fleet["spec"]
