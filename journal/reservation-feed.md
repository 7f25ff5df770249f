# The reservation feed

Question for 31 machines: does the feed carry 40,000 instant payments a second, and does the headroom for a rejoin limit that load?
