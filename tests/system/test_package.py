"""The Debian package, unpacked outside the checkout."""

import pathlib
import re
import subprocess
import tempfile

import harness


def run_program(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, cwd="/", **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def list_broken_links(documentation_directory):
    """Returns (page, target) for each relative link whose target is not a path below `documentation_directory`."""
    paths = set(documentation_directory.resolve().rglob("*"))
    return [(page.name, target) for page in documentation_directory.rglob("*.md")
            for target in re.findall(r"\]\((?!\w+:)([^)#]+)", page.read_text())
            if (page.parent / target).resolve() not in paths]


def test_unpacked_package_runs_the_demo_and_completes_commands():
    with tempfile.TemporaryDirectory(prefix="fta-package-") as name:
        root = pathlib.Path(name)
        run_program("cpack", "--config", harness.BIN_DIRECTORY.parent / "CPackConfig.cmake", "-B", root / "output")
        [package] = root.glob("output/fta_*.deb")
        assert "libpq5" in run_program("dpkg-deb", "--field", package, "Depends")
        run_program("dpkg-deb", "--extract", package, root)
        assert (root / "lib/systemd/system/fta.service").exists()
        assert (root / "usr/share/doc/fta/examples/inventory.toml").exists()
        assert (root / "usr/share/doc/fta/docs/deployment.md").exists()
        assert list_broken_links(root / "usr/share/doc/fta") == []
        environment = {"PATH": f"{root}/usr/bin:/usr/bin", "TMPDIR": tempfile.gettempdir()}
        script = (f". {root}/usr/share/bash-completion/completions/fta; COMP_WORDS=(fta cluster rest); COMP_CWORD=2; "
                  "_fta_complete; echo ${COMPREPLY[@]}")
        assert run_program("bash", "-c", script, env=environment) == "restore-catalog\n"
        run_program(root / "usr/bin/fta-bench", "demo", env=environment)
