// Sends a message for each line of its input, and prints the outcome.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"

	"runnel"
)

func main() {
	client, err := runnel.Connect(context.Background(), runnel.Config{})
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		_, err := client.Send(context.Background(), "c", lines.Bytes())
		fmt.Println(err)
	}
}
