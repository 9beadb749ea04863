# Prometheus rules for Tenfold. The keeper scrapes 'tenfold status --serve' in a job named "tenfold-grid".
# That job's metrics_path is the path that the command prints, followed by "metrics".
# Servers' own metrics ports go in a job named "tenfold", and raise all but the first group.
groups:
  - name: tenfold-keeper
    rules:
      - alert: GridNotWatched
        expr: up{job="tenfold-grid"} == 0 or time() - tenfold_grid_asked_timestamp_seconds > 600
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "'tenfold status --serve' on {{ $labels.instance }} has stopped, or cannot ask the servers. No other alert can be relied on."
      - alert: GridUnavailable
        expr: tenfold_grid_trouble == 3
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Some files cannot be read or saved. 'tenfold status' and 'tenfold doctor' say why."
      - alert: FailedAudits
        expr: tenfold_server_failed_audits > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has failed the audits of {{ $value }} fellow holders. Have its disk tested, or retire it."
      - alert: ServerUnreliable
        expr: max_over_time(tenfold_server_missed_ratio[10m]) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is away or late {{ $value | humanizePercentage }} of the time."
  - name: tenfold-grid
    rules:
      - alert: FilesUnreadable
        expr: sum(tenfold_files{shares=~"[0-2]"}) > 0 or (max(tenfold_unrecoverable_files) and count(tenfold_unrecoverable_files > 0) > 3)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files have fewer than three shares. Bring servers back; 'tenfold status' lists those that are down."
      - alert: FilesInDanger
        expr: sum(tenfold_files{shares=~"[3-6]"}) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files have fewer than seven shares, and repair is not mending them. Run 'tenfold doctor'."
      - alert: TooFewServersForSaves
        expr: count(up{job="tenfold"}) >= 10 and (sum(up{job="tenfold"}) < clamp_max(count(up{job="tenfold"}) - 3, 10) or 2 * sum(up{job="tenfold"}) <= count(up{job="tenfold"}))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "So many of the {{ $value }} servers are down that saves fail. 'tenfold doctor' says which to start."
      - alert: DisksLost
        expr: tenfold_bereft_groups > 0 or tenfold_old_files > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Files on {{ or $labels.server $labels.instance }} are unavailable because too many disks were lost. Run 'tenfold doctor'."
      - alert: RosterNotSpreading
        expr: tenfold_roster_serial < scalar(max(tenfold_roster_serial))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} has an old roster. It may be cut off, or need an upgrade."
      - alert: QuotasNotSpreading
        expr: tenfold_lacks_quotas == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} goes by old quotas. Publish the roster file from the cooperative's folder."
  - name: tenfold-server
    rules:
      - alert: ServerDown
        # If none answers, the keeper's own line is the likelier cause, and GridUnavailable is enough.
        expr: up{job="tenfold"} == 0 or (tenfold_server_up == 0 and on (instance) tenfold_server_up == 1)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} does not answer. 'tenfold status' says whom to write to."
      - alert: ServerNotCatchingUp
        expr: tenfold_ready == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} has not caught up in six hours. Run 'tenfold doctor' there."
      - alert: DiskNearlyFull
        expr: tenfold_used_bytes / tenfold_disk_bytes > 0.75
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} is over three quarters full. At four fifths it refuses new files."
      - alert: DiskStalled
        expr: tenfold_disk_stalled_seconds > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ or $labels.server $labels.instance }} has stopped finishing writes, or its own folder is full. Run 'tenfold doctor' there."
      - alert: DiskDamaged
        expr: increase(tenfold_damage_found_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} found damage on its disk today. If that goes on, replace the disk."
      - alert: DiskFailing
        expr: tenfold_failing_disk == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} keeps losing shares that it has fetched again. Replace its disk."
      - alert: PortClosed
        expr: tenfold_unreachable == 1
        labels: {severity: warning}
        annotations:
          summary: "Other servers cannot connect to {{ or $labels.server $labels.instance }}. Forward its port for UDP and TCP."
      - alert: TrafficWillRunOut
        expr: tenfold_traffic_needed_bytes > (tenfold_traffic_limit_bytes > 0)
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} needs {{ $value | humanize }}B a month, which is over its limit, and will have to rest. Have the limit raised, or lower its size in the roster."
      - alert: RepairStuck
        expr: tenfold_repairs_waiting > 0 and increase(tenfold_repair_bytes_total[1h]) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.server $labels.instance }} has files to repair, and has fetched nothing for an hour."
