// Reports the rows of a bolt database, then commits more, and reports the count after each commit.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	bolt "go.etcd.io/bbolt"
)

func main() {
	commitCount, _ := strconv.Atoi(os.Args[1])
	// The size of etcd's mapping.
	database, err := bolt.Open("/data/bolt.db", 0o600, &bolt.Options{InitialMmapSize: 10 << 30})
	if err != nil {
		log.Fatal(err)
	}
	value := bytes.Repeat([]byte("v"), 3000)
	for commit := 0; commit <= commitCount; commit++ {
		rowCount := 0
		err := database.Update(func(transaction *bolt.Tx) error {
			if err := <-transaction.Check(); err != nil {
				return err
			}
			bucket, err := transaction.CreateBucketIfNotExists([]byte("rows"))
			if err != nil {
				return err
			}
			bucket.ForEach(func(_, stored []byte) error {
				if bytes.Equal(stored, value) {
					rowCount++
				}
				return nil
			})
			if commit == 0 {
				return nil
			}
			rowCount++
			return bucket.Put([]byte(strconv.Itoa(rowCount)), value)
		})
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println("state", rowCount)
	}
	time.Sleep(time.Hour)
}
