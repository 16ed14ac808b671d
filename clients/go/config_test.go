package runnel

import (
	"encoding/pem"
	"net/http/httptest"
	"os"
	"testing"
)

func TestAClientKeepsItsLastSoundAuthority(t *testing.T) {
	server, file := httptest.NewTLSServer(nil), t.TempDir()+"/ca.pem"
	server.Close()
	write := func(text []byte) {
		if err := os.WriteFile(file, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	whole := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	write(whole)
	t.Setenv("RUNNEL_TLS_CA", file)
	var config Config
	if err := config.complete(); err != nil {
		t.Fatal(err)
	}
	before, _ := config.security()
	write(nil)
	if after, err := config.security(); err != nil || !after.RootCAs.Equal(before.RootCAs) {
		t.Errorf("the authority is lost: %v", err)
	}
	if new(Config).complete() == nil {
		t.Error("a new client takes an empty file")
	}
	write(append(whole, whole[:200]...))
	if new(Config).complete() == nil {
		t.Error("a half-written file passes for sound")
	}
}
