# W1105: a v0.4.0 standby passes on new unclean IDs

The rule for new IDs belongs to the gateway that receives the HTTP request. A v0.4.0 standby has no such rule, and forwards encoded instructions, which an upgraded paying gateway signs.

On real processes, one batch with `"x "` and `"x"` through such a standby settled both rows. A padded spelling of an ID that was already settled or cancelled got that outcome,
so the two spellings pay twice only while neither is saved.

**Open.** It ends when the member's last gateway is upgraded, and at the latest with protocol version 5, which refuses v0.4.0 gateways. No fix has been tried.

Test: `TestReleasedStandbyPassesNoNewUncleanID`.
