// Finalizes a height every 100 ms. At SIGTERM, it panics or exits with status 1, as its last argument says.
package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

func main() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	for height := 1; ; height++ {
		select {
		case <-time.After(100 * time.Millisecond):
			fmt.Printf("finalized %d as value\n", height)
		case <-signals:
			if os.Args[len(os.Args)-1] == "panic" {
				panic("close of closed channel")
			}
			fmt.Println("stopping without a panic")
			os.Exit(1)
		}
	}
}
