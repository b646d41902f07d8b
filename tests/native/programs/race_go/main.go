// Two goroutines add to one total, a few milliseconds apart. Each releases the lock between its read and write.
package main

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
)

var (
	mutex, outerMutex sync.Mutex
	total             int
	isLocking         = os.Getenv("LOCKS") != ""
)

//go:noinline
func addAmount(amount int) {
	if isLocking {
		outerMutex.Lock()
		defer outerMutex.Unlock()
	}
	mutex.Lock()
	previous := total
	mutex.Unlock()
	mutex.Lock()
	total = previous + amount
	mutex.Unlock()
}

func main() {
	fmt.Println("CPUs:", runtime.NumCPU())
	for height := 1; ; height++ {
		var group sync.WaitGroup
		for amount := 1; amount <= 2; amount++ {
			group.Go(func() {
				time.Sleep(time.Duration(5*amount) * time.Millisecond)
				addAmount(amount)
			})
		}
		group.Wait()
		fmt.Printf("height=%d value=%d\n", height, total)
		time.Sleep(100 * time.Millisecond)
	}
}
