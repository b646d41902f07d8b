// Command probe reports everything that can differ between runs of a Go program, or fails on request.
package main

import (
	"fmt"
	"math/rand"
	"runtime"
	"time"
	"unsafe"
)

var (
	inbox    [131072]byte
	outbox   []byte
	retained [][]byte
)

func main() {}

//go:wasmexport forkhunt_inbox
func getInboxAddress() unsafe.Pointer {
	return unsafe.Pointer(&inbox)
}

//go:wasmexport forkhunt_step
func runStep(length uint32) uint64 {
	switch string(inbox[:length]) {
	case "panic":
		indexPastEnd(int(length))
	case "recurse":
		recurse(0)
	case "allocate":
		for {
			retained = append(retained, make([]byte, 1<<20))
		}
	case "spin":
		for {
			time.Now()
		}
	case "deadlock":
		<-make(chan int)
	}
	outbox = fmt.Appendf(outbox[:0], "%v\n%v\n%v\n%v\n%p",
		listMapKeys(), rand.Int63(), raceGoroutines(), time.Now().UnixNano(), allocateGarbage())
	return uint64(uintptr(unsafe.Pointer(&outbox[0])))<<32 | uint64(len(outbox))
}

//go:noinline
func indexPastEnd(index int) byte {
	return make([]byte, 1)[index]
}

func recurse(depth int) int {
	return recurse(depth+1) + 1
}

func listMapKeys() (keys []int) {
	set := map[int]bool{}
	for key := range 40 {
		set[key] = true
	}
	for key := range set {
		keys = append(keys, key)
	}
	return keys
}

func raceGoroutines() (order []int) {
	results := make(chan int)
	for index := range 8 {
		go func() {
			time.Sleep(time.Duration(rand.Intn(1000)) * time.Millisecond)
			results <- index
		}()
	}
	for range 8 {
		order = append(order, <-results)
	}
	return order
}

func allocateGarbage() *byte {
	retained = append(retained, make([]byte, 1+rand.Intn(1<<20)))
	runtime.GC()
	return &retained[len(retained)-1][0]
}
