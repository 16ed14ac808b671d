package runnel

import (
	"testing"

	"runnel/internal/wire"
)

func TestAnAbandonedChannelDiffersFromAFinishedOne(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		info := channelFrom(&wire.ChannelInfo{Form: &wire.Form{Closed: true, Abandoned: abandoned}})
		if !info.Closed || info.Abandoned != abandoned {
			t.Errorf("abandoned is %v, and the client says %+v", abandoned, info)
		}
	}
}
