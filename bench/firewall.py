"""Cuts this machine off from others. It needs root and nftables."""

import subprocess
import time

TABLE_NAME = "fta_cut_off"


def drop_traffic(hosts: set[str], duration_s: float) -> None:
    addresses = ", ".join(sorted(hosts))
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table ip {TABLE_NAME} {{
        chain input {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}
        chain output {{ type filter hook output priority 0; ip daddr {{ {addresses} }} drop; }}
    }}""")
    try:
        time.sleep(duration_s)
    finally:
        subprocess.run(["nft", "delete", "table", "ip", TABLE_NAME], check=True)
