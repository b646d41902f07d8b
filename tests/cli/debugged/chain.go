// Finalizes a height each 100 ms. BUG selects a wrong value at height 3.
package main

import (
	"fmt"
	"os"
	"time"
)

func computeValue(height, previous int64) int64 {
	value := previous*31 + height
	if height == 3 && os.Getenv("BUG") == "value" {
		value += 1000 // faulty line
	}
	return value
}

func main() {
	for height, value := int64(1), int64(7); ; height++ {
		time.Sleep(100 * time.Millisecond)
		value = computeValue(height, value)
		fmt.Println("finalized", height, value)
	}
}
