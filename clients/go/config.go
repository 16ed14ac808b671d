package runnel

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"runnel/internal/wire"
)

// Config sets up a client. The zero value takes everything from the environment, as the command line does.
type Config struct {
	// Servers has host:port of one or more nodes. The default is $RUNNEL_SERVERS, or else 127.0.0.1:7400.
	Servers []string
	// Cluster is the id of the only cluster to speak to. The default is $RUNNEL_CLUSTER, or else the first that answers.
	Cluster string
	// Name is shown for the channels that this client holds. The default is PID@HOST.
	Name string
	// Timeout limits a call whose context has no deadline. The default is 10 s.
	Timeout time.Duration
	// Window is how many bytes may be on their way to each hold. The default is 256 KiB, and the most is 16 MiB.
	Window uint32
	// TLS is used for every connection. The default trusts the file $RUNNEL_TLS_CA, which is read for each
	// connection, and expects the name $RUNNEL_TLS_NAME. With neither variable there is no TLS.
	TLS *tls.Config
	// Token gives an access token: at the start, when half of a token's time is left, and after a refusal.
	// The default reads the file $RUNNEL_TOKEN_FILE, or else gives $RUNNEL_TOKEN.
	Token func(context.Context) (string, error)
	// Logger gets the client's warnings. The default is [slog.Default].
	Logger *slog.Logger
	// History gets one Write for each of this client's lines of a history. docs/internals/history.md describes the
	// lines that the application adds. The client waits for each Write, and closes if one fails.
	History io.Writer

	// authorities has what $RUNNEL_TLS_CA held when it was last sound.
	authorities *atomic.Pointer[x509.CertPool]
}

// complete fills in the defaults, and checks the result.
func (c *Config) complete() error {
	if c.Servers = slices.Clone(c.Servers); len(c.Servers) == 0 {
		c.Servers = strings.Split(cmp.Or(os.Getenv("RUNNEL_SERVERS"), "127.0.0.1:7400"), ",")
	}
	for index, server := range c.Servers {
		c.Servers[index] = strings.TrimSpace(server)
		if _, _, err := net.SplitHostPort(c.Servers[index]); err != nil || !utf8.ValidString(server) {
			return refusal(wire.Code_BAD_REQUEST, "the server %q is not host:port", server)
		}
	}
	c.Cluster = cmp.Or(c.Cluster, os.Getenv("RUNNEL_CLUSTER"))
	if id, _ := strconv.ParseUint(c.Cluster, 16, 64); c.Cluster != "" && (id == 0 || len(c.Cluster) != 16) {
		return refusal(wire.Code_BAD_REQUEST, "%q is not a cluster's id, which is 16 hexadecimal digits", c.Cluster)
	}
	host, _ := os.Hostname()
	if c.Name = cmp.Or(c.Name, fmt.Sprintf("%d@%.60s", os.Getpid(), host)); !utf8.ValidString(c.Name) || len(c.Name) > 255 {
		return refusal(wire.Code_BAD_NAME, "a client's name must be at most 255 bytes of UTF-8")
	}
	if c.Timeout = cmp.Or(c.Timeout, 10*time.Second); c.Timeout < 0 {
		return refusal(wire.Code_BAD_REQUEST, "a timeout must not be negative")
	}
	if c.Window = cmp.Or(c.Window, 256<<10); c.Window > 16<<20 {
		return refusal(wire.Code_BAD_REQUEST, "a window may have 16 MiB")
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if file := os.Getenv("RUNNEL_TOKEN_FILE"); c.Token == nil && file != "" {
		c.Token = func(context.Context) (string, error) {
			text, err := os.ReadFile(file)
			return string(text), err
		}
	}
	c.authorities = new(atomic.Pointer[x509.CertPool])
	_, err := c.security()
	return err
}

// security returns the settings of TLS for a new connection, or nil for none.
func (c *Config) security() (*tls.Config, error) {
	file, name := os.Getenv("RUNNEL_TLS_CA"), os.Getenv("RUNNEL_TLS_NAME")
	if c.TLS != nil || file == "" && name == "" {
		return c.TLS, nil
	}
	settings := &tls.Config{ServerName: name, MinVersion: tls.VersionTLS13}
	if file == "" || file == "system" {
		return settings, nil
	}
	text, err := os.ReadFile(file)
	if roots := wholeAuthorities(trimmed(string(text))); err == nil && roots != nil {
		c.authorities.Store(roots)
	}
	if settings.RootCAs = c.authorities.Load(); settings.RootCAs == nil {
		return nil, refusal(wire.Code_BAD_REQUEST, "RUNNEL_TLS_CA: %v", cmp.Or(err, fmt.Errorf("%s holds no PEM certificate, or a broken one", file)))
	}
	return settings, nil
}

// wholeAuthorities returns nil unless every certificate that the text begins is whole. The parser skips any other.
func wholeAuthorities(text string) *x509.CertPool {
	missing := strings.Count(text, "-----BEGIN ")
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		missing--
	}
	if roots := x509.NewCertPool(); missing == 0 && roots.AppendCertsFromPEM([]byte(text)) {
		return roots
	}
	return nil
}

// trimmed returns a saved text as UTF-8, without a byte order mark or surrounding space.
func trimmed(text string) string {
	return strings.Trim(strings.ToValidUTF8(text, "\ufffd"), "\ufeff \t\r\n")
}
