package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
)

const methodNotFoundCode = -32601

type object = map[string]any

// engine serves the Engine API of Deneb and Electra. It builds payloads without transactions, and accepts every payload.
type engine struct {
	payloadsByID sync.Map
	mutex        sync.Mutex
	// The SSZ of the execution requests that no payload has had yet, by type.
	pendingRequests [len(requestLimits)][][]byte
}

// The types of execution requests.
const (
	depositRequest = iota
	withdrawalRequest
	consolidationRequest
)

// By type, how many requests one payload can have.
var requestLimits = [...]int{8192, 16, 2}

func (engine *engine) addRequest(requestType int, encoded []byte) {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	engine.pendingRequests[requestType] = append(engine.pendingRequests[requestType], encoded)
}

// takeRequests returns the `executionRequests` of a payload.
func (engine *engine) takeRequests() []string {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	requests := []string{}
	for requestType, pending := range engine.pendingRequests {
		if count := min(len(pending), requestLimits[requestType]); count > 0 {
			requests = append(requests, fmt.Sprintf("0x%02x%x", requestType, slices.Concat(pending[:count]...)))
			engine.pendingRequests[requestType] = pending[count:]
		}
	}
	return requests
}

func formatZeros(size int) string { return "0x" + strings.Repeat("00", size) }

func createValidStatus(blockHash any) object {
	return object{"status": "VALID", "latestValidHash": blockHash}
}

// buildPayload stores the child of parentHash that has attributes, and returns its id.
func (engine *engine) buildPayload(parentHash any, attributes object) string {
	encoded, _ := json.Marshal([]any{parentHash, attributes})
	blockHash := sha256.Sum256(encoded)
	id := fmt.Sprintf("0x%x", blockHash[:8])
	engine.payloadsByID.Store(id, object{
		"parentHash":   parentHash,
		"blockHash":    fmt.Sprintf("0x%x", blockHash),
		"feeRecipient": attributes["suggestedFeeRecipient"],
		"prevRandao":   attributes["prevRandao"],
		"timestamp":    attributes["timestamp"],
		"withdrawals":  attributes["withdrawals"],
		// The parent can come from another node's engine, so its number is unknown. A timestamp also rises.
		"blockNumber":   attributes["timestamp"],
		"stateRoot":     formatZeros(32),
		"receiptsRoot":  formatZeros(32),
		"logsBloom":     formatZeros(256),
		"gasLimit":      fmt.Sprintf("%#x", gasLimit),
		"gasUsed":       "0x0",
		"baseFeePerGas": "0x7",
		"blobGasUsed":   "0x0",
		"excessBlobGas": "0x0",
		"extraData":     "0x",
		"transactions":  []any{},
	})
	return id
}

// callMethod returns nil for an unknown method or payload.
func (engine *engine) callMethod(method string, parameters []any) any {
	switch method {
	case "eth_chainId":
		return "0x1"
	case "eth_syncing":
		return false
	case "engine_getClientVersionV1":
		return []any{object{"code": "XX", "name": "sidecar", "version": "1", "commit": formatZeros(4)}}
	case "engine_exchangeCapabilities":
		return parameters[0]
	case "engine_newPayloadV3", "engine_newPayloadV4":
		return createValidStatus(parameters[0].(object)["blockHash"])
	case "engine_forkchoiceUpdatedV3":
		headHash := parameters[0].(object)["headBlockHash"]
		result := object{"payloadStatus": createValidStatus(headHash), "payloadId": nil}
		if len(parameters) > 1 && parameters[1] != nil {
			result["payloadId"] = engine.buildPayload(headHash, parameters[1].(object))
		}
		return result
	case "engine_getPayloadV3", "engine_getPayloadV4":
		if payload, isStored := engine.payloadsByID.Load(parameters[0]); isStored {
			result := object{
				"executionPayload":      payload,
				"blockValue":            "0x0",
				"blobsBundle":           object{"commitments": []any{}, "proofs": []any{}, "blobs": []any{}},
				"shouldOverrideBuilder": false,
			}
			if method == "engine_getPayloadV4" {
				result["executionRequests"] = engine.takeRequests()
			}
			return result
		}
	}
	return nil
}

func (engine *engine) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var call struct {
		ID     any
		Method string
		Params []any
	}
	if err := json.NewDecoder(request.Body).Decode(&call); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	response := object{"jsonrpc": "2.0", "id": call.ID}
	if result := engine.callMethod(call.Method, call.Params); result != nil {
		response["result"] = result
	} else {
		response["error"] = object{"code": methodNotFoundCode, "message": "no result for " + call.Method}
	}
	writer.Header().Set("Content-Type", "application/json")
	json.NewEncoder(writer).Encode(response)
}
