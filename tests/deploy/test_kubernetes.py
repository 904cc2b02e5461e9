"""The manifest is valid, and keeps each pod's identity and traffic to itself."""

import pytest

from tests.cli.site import ROOT

validator = pytest.importorskip("kubernetes_validate")
yaml = pytest.importorskip("yaml")

DOCUMENTS = yaml.safe_load_all((ROOT / "deploy/kubernetes.yml").read_text())
RESOURCES = [each for document in DOCUMENTS for each in document.get("items", [document])]
SETS = [each for each in RESOURCES if each["kind"] == "StatefulSet"]
PODS = {
    f"{each['metadata']['name']}-{at}.{each['spec']['serviceName']}": each["spec"]["template"]
    for each in SETS
    for at in range(each["spec"].get("replicas", 1))
}


def test_the_manifest_passes_the_schemas():
    for resource in RESOURCES:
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
