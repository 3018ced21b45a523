#!/bin/bash
# Submits a network, waits for it and fetches the result, with nothing of Harrow's installed.
# Python only writes the file: any language that can write an .npz will do (docs/formats/network.md).
set -euo pipefail

python3 - <<'PYTHON'
import json
import numpy as np

# The trace of the tenth power of [[1, 1], [1, 0]], which is the Lucas number 123.
inputs = [[f"i{k}", f"i{(k + 1) % 10}"] for k in range(10)]
network = {"inputs": inputs, "output": [], "size_dict": {f"i{k}": 2 for k in range(10)}}
tensors = {f"t{k}": np.array([[1.0, 1.0], [1.0, 0.0]]) for k in range(10)}
np.savez("ring.npz", network=json.dumps(network), **tensors)
PYTHON

jobs=${HARROW_CA_FILE:+https://}${HARROW_ADDRESS%%,*}/v1/jobs
api() {
  # The token comes through a pipe, since other users can read a command's arguments.
  curl --silent --show-error --fail-with-body ${HARROW_CA_FILE:+--cacert "$HARROW_CA_FILE"} \
    --header @<(echo "Authorization: Bearer $(<"$HARROW_TOKEN_FILE")") "$@"
}

# The body is an optional line of options, then the file.
job=$( (echo '{"name": "ring"}'; cat ring.npz) | api --data-binary @- "$jobs")
id=$(jq -r .id <<<"$job")
while [[ $(jq .ended_at <<<"$job") == null ]]; do
  job=$(api "$jobs/$id?wait=60")
done

# The result is a mantissa, in doubles of the type .result.dtype, times 2^exp2.
read -r real _ < <(api "$jobs/$id/result" | od -An -t f8)
value=$(jq "$real * pow(2; .result.exp2) | round" <<<"$job")
echo "job $id gives $value"
[[ $value == 123 ]]
