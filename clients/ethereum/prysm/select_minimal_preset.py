"""Regenerate Prysm's SSZ code for the minimal preset. Its Go module has that code only for mainnet.

Usage: select_minimal_preset.py MODULE_DIRECTORY SSZGEN
"""

import ast
import re
import shutil
import subprocess
import sys
from pathlib import Path

# The specification changed these values of the minimal preset after Prysm 5.3.2. By name in the .proto
# files, and by name in the Go files.
UPDATED_SIZES = {
    "max_blob_commitments.size": "4096",
    "kzg_commitment_inclusion_proof_depth.size": "17",
    "max_withdrawal_requests_per_payload.size": "16",
    "max_deposit_requests_per_payload.size": "8192",
}
UPDATED_CONSTANTS = {
    "MaxBlobCommitmentsPerBlock": 4096,
    "LogMaxBlobCommitments": 12,
    "KzgCommitmentInclusionProofDepth": 17,
    "MaxWithdrawalRequestsPerPayload": 16,
    "MaxDepositRequestsPerPayload": 8192,
}
# The other packages use the types of this one.
ENGINE_PACKAGE = "proto/engine/v1"
PACKAGES = (ENGINE_PACKAGE, "proto/eth/v1", "proto/prysm/v1alpha1")
BITVECTOR_TYPE = re.compile(r"Bitvector\d+")


def update_constants(path):
    code = path.read_text()
    for name, value in UPDATED_CONSTANTS.items():
        code = re.sub(rf"\b({name}\s*= )\d+", rf"\g<1>{value}", code)
    path.write_text(code)


def read_sizes(module_directory):
    """Return the value of each placeholder that Prysm's Bazel build substitutes in the .proto files."""
    text = (module_directory / "proto/ssz_proto_library.bzl").read_text()
    return ast.literal_eval(re.search(r"^minimal = (\{.*?^\})", text, re.S | re.M)[1]) | UPDATED_SIZES


def list_sized_options(proto_path, sizes):
    """Yield the message, field, name and substituted value of each field option that has a placeholder."""
    proto = re.sub(r"//.*", "", proto_path.read_text())
    placeholder = re.compile("|".join(map(re.escape, sorted(sizes, key=len, reverse=True))))
    for message, body in re.findall(r"^message (\w+) \{(.*?)^\}", proto, re.S | re.M):
        for field, options in re.findall(r"(\w+)\s*=\s*\d+\s*\[(.*?)\];", body, re.S):
            for option, template in re.findall(r'ext\.(\w+)\)\s*=\s*"(.*?)"', options, re.S):
                if placeholder.search(template):
                    yield message, field, option, placeholder.sub(lambda match: sizes[match[0]], template)


def set_option(code, message, field, option, value):
    """Return the Go `code` with `value` in the struct tag of `field`. A `cast_type` also sets its type."""
    struct_pattern = rf"^type {message} struct \{{\n(?:\t.*\n|\n)*?(\t(\w+) .*name={field},.*)"
    match, tag = re.search(struct_pattern, code, re.M), option.replace("_", "-")
    line = re.sub(f'{tag}:".*?"', f'{tag}:"{value}"', match[1])
    if option != "cast_type":
        return code[: match.start(1)] + line + code[match.end(1) :]
    type_name = value.rpartition(".")[2]
    code = code[: match.start(1)] + BITVECTOR_TYPE.sub(type_name, line) + code[match.end(1) :]
    getter = re.search(rf"^func \(x \*{message}\) Get{match[2]}\(.*?^\}}", code, re.S | re.M)[0]
    return code.replace(getter, BITVECTOR_TYPE.sub(type_name, getter))


def update_struct_tags(go_path, sizes):
    code = go_path.read_text()
    proto_path = go_path.with_name(go_path.name.replace(".pb.go", ".proto"))
    for option in list_sized_options(proto_path, sizes) if proto_path.exists() else ():
        code = set_option(code, *option)
    go_path.write_text(code)


def regenerate_serializers(module_directory, package, sszgen):
    """Rewrite the *.ssz.go files of `package`. sszgen must see only its *.pb.go files, so it reads copies."""
    input_directory = module_directory / "_sszgen_input"
    (input_directory / package).mkdir(parents=True)
    for path in (module_directory / package).glob("*.pb.go"):
        shutil.copy(path, input_directory / package)
    type_names = {
        path: re.findall(r"^func \(\w+ \*(\w+)\) MarshalSSZ\(", path.read_text(), re.M)
        for path in sorted((module_directory / package).glob("*.ssz.go"))
    }
    includes = [module_directory / "consensus-types/primitives", module_directory / "math"]
    if package != ENGINE_PACKAGE:
        includes.append(input_directory / ENGINE_PACKAGE)
    for path, names in type_names.items():
        other_names = [
            name for other_path in type_names if other_path != path for name in type_names[other_path]
        ]
        options = {
            "path": input_directory / package,
            "output": path,
            "objs": ",".join(names),
            "exclude-objs": ",".join(other_names),
            "include": ",".join(map(str, includes)),
        }
        subprocess.run([sszgen, *(f"--{name}={value}" for name, value in options.items())], check=True)


def main():
    module_directory, sszgen = Path(sys.argv[1]).resolve(), sys.argv[2]
    sizes = read_sizes(module_directory)
    for name in "config/fieldparams/minimal.go", "config/params/minimal_config.go":
        update_constants(module_directory / name)
    for package in PACKAGES:
        for go_path in (module_directory / package).glob("*.pb.go"):
            update_struct_tags(go_path, sizes)
        regenerate_serializers(module_directory, package, sszgen)


if __name__ == "__main__":
    main()
