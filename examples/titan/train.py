"""torchtitan's trainer under Spareline. It takes the options of `python -m torchtitan.train`.

spareline run --groups 3 --hosts-per-group 2 --spares 1 --dir runs/titan \\
    examples/titan/train.py --module recipes --config deepseek --output-dir runs/titan-output
"""

import on_cpu  # noqa: F401

from spareline.integrations.torchtitan import main

main()
