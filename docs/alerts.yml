# Prometheus rules for Tenfold's servers. They expect a scrape job named "tenfold".
groups:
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
        expr: tenfold_bereft_groups > 0 or tenfold_old_files > 0 or tenfold_blank_groups > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Files on {{ $labels.instance }} are unavailable because too many disks were lost. Run 'tenfold doctor'."
      - alert: RosterNotSpreading
        expr: tenfold_roster_serial < scalar(max(tenfold_roster_serial))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an old roster. It may be cut off, or need an upgrade."
  - name: tenfold-server
    rules:
      - alert: ServerDown
        expr: up{job="tenfold"} == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. 'tenfold status' says whom to write to."
      - alert: ServerNotCatchingUp
        expr: tenfold_ready == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up in six hours. Run 'tenfold doctor' there."
      - alert: DiskNearlyFull
        expr: tenfold_used_bytes / tenfold_disk_bytes > 0.75
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over three quarters full. At four fifths it refuses new files."
      - alert: DiskStalled
        expr: tenfold_disk_stalled_seconds > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has stopped finishing writes, or its own folder is full. Run 'tenfold doctor' there."
      - alert: DiskDamaged
        expr: increase(tenfold_damage_found_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk today. If that goes on, replace the disk."
      - alert: DiskFailing
        expr: tenfold_failing_disk == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps losing shares that it has fetched again. Replace its disk."
      - alert: PortClosed
        expr: tenfold_unreachable == 1
        labels: {severity: warning}
        annotations:
          summary: "Other servers cannot connect to {{ $labels.instance }}. Forward its port for UDP and TCP."
      - alert: RepairStuck
        expr: tenfold_repairs_waiting > 0 and increase(tenfold_repair_bytes_total[1h]) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has files to repair, and has fetched nothing for an hour."
