"""What one check has found."""

from dataclasses import dataclass, field


@dataclass
class Verdict:
    case_count: int = 0
    violations: list[str] = field(default_factory=list)
    # Measured values, such as delays, of which the report shows the median and the maximum.
    samples: list[float] = field(default_factory=list)

    def add_case(self, holds: object, description: str) -> None:
        self.case_count += 1
        if not holds:
            self.violations.append(description)
