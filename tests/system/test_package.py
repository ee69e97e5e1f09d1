"""The Debian package, unpacked outside the checkout."""

import pathlib
import subprocess
import tempfile

import harness


def run_program(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, cwd="/", **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_unpacked_package_runs_the_demo_and_completes_commands():
    with tempfile.TemporaryDirectory(prefix="fta-package-") as name:
        root = pathlib.Path(name)
        run_program("cpack", "--config", harness.BIN_DIRECTORY.parent / "CPackConfig.cmake", "-B", root / "output")
        [package] = root.glob("output/fta_*.deb")
        assert "libpq5" in run_program("dpkg-deb", "--field", package, "Depends")
        run_program("dpkg-deb", "--extract", package, root)
        assert (root / "lib/systemd/system/fta.service").exists()
        assert (root / "usr/share/doc/fta/examples/inventory.toml").exists()
        environment = {"PATH": f"{root}/usr/bin:/usr/bin", "TMPDIR": tempfile.gettempdir()}
        script = (f". {root}/usr/share/bash-completion/completions/fta; COMP_WORDS=(fta cluster rest); COMP_CWORD=2; "
                  "_fta_complete; echo ${COMPREPLY[@]}")
        assert run_program("bash", "-c", script, env=environment) == "restore-catalog\n"
        run_program(root / "usr/bin/fta-bench", "demo", env=environment)
